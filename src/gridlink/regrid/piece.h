/* Writes a model's arrays as a piece, so that equal valid values give equal bytes. */

/* What the Python side knows of arrays, and what it expects of this output. */
typedef struct {
    PyObject *masked, *no_mask; /* numpy.ma.MaskedArray, numpy.ma.nomask */
    const int64_t *shapes;      /* for each field: its planes, its axes, and each one's length */
    const uint8_t *owned;       /* a flag for each of the rank's cells */
    Py_ssize_t cells;
} Form;

/* An array's memory, if it has this shape and type, and is laid out as C would. */
static char *memory_as(PyObject *object, const int64_t *shape, int type) {
    PyArrayObject *array = (PyArrayObject *)object;
    if (PyArray_TYPE(array) != type || !PyArray_ISCARRAY_RO(array) || PyArray_NDIM(array) != shape[0])
        return NULL;
    for (int axis = 0; axis < shape[0]; axis++)
        if (PyArray_DIM(array, axis) != shape[1 + axis]) return NULL;
    return PyArray_BYTES(array);
}

/* Finds an array's values and mask, unless it must be converted first. `held` keeps the mask. */
static bool open_field(const Form *form, PyObject *array, const int64_t *shape, int width,
                       char **values, const uint8_t **invalid, PyObject *held) {
    bool plain = PyArray_CheckExact(array);
    if (!plain && (PyObject *)Py_TYPE(array) != form->masked) return false;
    *invalid = NULL;
    if (!(*values = memory_as(array, shape, width == 8 ? NPY_DOUBLE : NPY_FLOAT))) return false;
    if (plain) return true;
    static PyObject *name;
    if (!name && !(name = PyUnicode_InternFromString("_mask"))) return false;
    PyObject *mask = PyObject_GetAttr(array, name);
    if (!mask) return false;
    if (PyArray_Check(mask) && !PyList_Append(held, mask))
        *invalid = (uint8_t *)memory_as(mask, shape, NPY_BOOL);
    Py_DECREF(mask);
    return *invalid || mask == form->no_mask;
}

/* Fills `source` and `invalid` plane by plane. Returns -1, or the first field that won't do. */
static Py_ssize_t open_fields(Job *job, const Form *form, PyObject *fields, Block *source,
                              const uint8_t **invalid) {
    Py_ssize_t count = PyList_GET_SIZE(fields);
    for (Py_ssize_t f = 0; f < count; f++) __builtin_prefetch(PyList_GET_ITEM(fields, f));
    const int64_t *shape = form->shapes;
    for (size_t f = 0, plane = 0; plane < job->program->planes; f++, shape += 2 + shape[1]) {
        int width = job->program->picks[plane].width_in;
        char *values;
        const uint8_t *mask;
        if (f == (size_t)count ||
            !open_field(form, PyList_GET_ITEM(fields, f), shape + 1, width, &values, &mask, fields))
            return f;
        for (int64_t level = 0; level < shape[0]; level++, plane++) {
            source->values[plane] = values + level * form->cells * width;
            invalid[plane] = mask ? mask + level * form->cells : NULL;
        }
    }
    return -1;
}

/* Gives a plane its mask, if any owned cell is invalid, and clears those cells' values. */
VECTORISED static void write_mask(const Program *program, const Form *form, Block *piece,
                                  size_t plane, const uint8_t *restrict invalid) {
    uint8_t any = 0;
    for (Py_ssize_t cell = 0; cell < form->cells; cell++) any |= invalid[cell] & -form->owned[cell];
    if (!any) return;

    size_t rows = program->rows;
    uint32_t mask = piece->head.masks;
    uint8_t *restrict valid = (uint8_t *)mask_of(piece, mask + 1);
    for (const Run *next = program->run; next < program->run + program->runs; next++) {
        const Run run = *next;
        for (size_t k = 0; k < (size_t)run.length; k++) valid[run.to + k] = !invalid[run.from.row + k];
    }
    for (const Move *move = program->move, *end = move + program->moves; move < end; move++)
        valid[move->to] = !invalid[move->from.row];
    while (mask && memcmp(mask_of(piece, mask), valid, rows)) mask--;
    piece->planes[plane].mask = mask ? mask : ++piece->head.masks;

    uint64_t *wide = (uint64_t *)piece->values[plane];
    uint32_t *narrow = (uint32_t *)piece->values[plane];
    if (piece->planes[plane].width == 8)
        for (size_t row = 0; row < rows; row++) wide[row] &= -(uint64_t)valid[row];
    else
        for (size_t row = 0; row < rows; row++) narrow[row] &= -(uint32_t)valid[row];
}

/* Returns the piece's size, or ~f if field f must first be converted to a plain, fitting array.
 * The fields' masks are appended to `fields`, which keeps them alive meanwhile. */
static PyObject *write_piece(Job *job, const Form *form, PyObject *fields, PyObject *target) {
    const Program *program = job->program;
    Block source, *piece = &job->result;
    const uint8_t **invalid = borrow(job->arena, program->planes * sizeof(uint8_t *));
    size_t length;
    char *out;
    if (!invalid || !(source.values = borrow(job->arena, program->planes * sizeof(char *))) ||
        !(out = memory_of(target, NPY_ARRAY_WRITEABLE, &length)) || !describe_result(job, 1))
        return NULL;
    size_t room = block_size(&piece->head, piece->planes) + program->planes * padded(program->rows);
    if (length < room || (uintptr_t)out % 8)
        return refuse("a piece's buffer is too small or not aligned"), NULL;
    Py_ssize_t unfit = open_fields(job, form, fields, &source, invalid);
    if (unfit >= 0) {
        PyErr_Clear();
        return PyLong_FromSsize_t(~unfit);
    }
    if (!locate(job->arena, piece, out)) return NULL;

    PyThreadState *state = let_go(work_of(program));
    for (size_t plane = 0, end; plane < program->planes; plane = end) {
        end = run_planes(program, &source, piece, NULL, job->scratch, plane, !invalid[plane]);
        for (; plane < end; plane++)
            if (invalid[plane]) write_mask(program, form, piece, plane, invalid[plane]);
    }
    seal_block(piece, out);
    take_back(state);
    return PyLong_FromSize_t(piece->head.size);
}

static PyObject *py_write(PyObject *module, PyObject *const *args, Py_ssize_t count) {
    Room room;
    Arena arena = ON_STACK(room);
    Job job = {.arena = &arena, .program = called_with(args, count, 7)};
    if (!job.program) return NULL;
    if (!PyBytes_Check(args[5]) || !PyBytes_Check(args[6]))
        return refuse("an output's shapes and cells are not bytes"), NULL;
    Form form = {args[3], args[4], (int64_t *)PyBytes_AS_STRING(args[5]),
                 (uint8_t *)PyBytes_AS_STRING(args[6]), PyBytes_GET_SIZE(args[6])};
    PyObject *size = write_piece(&job, &form, args[1], args[2]);
    release(&arena);
    return size;
}
