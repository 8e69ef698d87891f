/* Writes a model's arrays as a piece, so that equal valid values give equal bytes. */

/* What the Python side knows of arrays, and what it expects of this output. */
typedef struct {
    PyObject *plain, *masked, *no_mask; /* numpy.ndarray, numpy.ma.MaskedArray, numpy.ma.nomask */
    PyObject *shapes;                   /* one tuple for each field */
    const uint8_t *owned;               /* a flag for each of the rank's cells */
    Py_ssize_t cells;
} Form;

static Py_buffer *view_as(Loan **loans, PyObject *array, PyObject *shape, const char *format) {
    Py_buffer *view = borrow_view(loans, array, PyBUF_C_CONTIGUOUS | PyBUF_FORMAT);
    if (!view || strcmp(view->format, format) || view->ndim != PyTuple_GET_SIZE(shape)) return NULL;
    for (int axis = 0; axis < view->ndim; axis++)
        if (view->shape[axis] != PyLong_AsSsize_t(PyTuple_GET_ITEM(shape, axis))) return NULL;
    return view;
}

/* Finds an array's values and mask, unless it must be converted first. */
static bool open_field(Loan **loans, const Form *form, PyObject *array, PyObject *shape, int width,
                       char **values, const uint8_t **invalid) {
    PyObject *type = (PyObject *)Py_TYPE(array);
    if (type != form->plain && type != form->masked) return false;
    Py_buffer *view = view_as(loans, array, shape, width == 8 ? "d" : "f");
    if (!view) return false;
    *values = view->buf;
    *invalid = NULL;
    if (type == form->plain) return true;
    static PyObject *name;
    if (!name && !(name = PyUnicode_InternFromString("_mask"))) return false;
    PyObject *mask = PyObject_GetAttr(array, name);
    if (!mask) return false;
    if (mask != form->no_mask && (view = view_as(loans, mask, shape, "?"))) *invalid = view->buf;
    Py_DECREF(mask);
    return view != NULL;
}

/* Fills `source` and `invalid` plane by plane. Returns -1, or the first field that won't do. */
static Py_ssize_t open_fields(Job *job, const Form *form, PyObject *fields, Block *source,
                              const uint8_t **invalid) {
    size_t plane = 0, planes = job->program->planes;
    for (Py_ssize_t f = 0; f < PyList_GET_SIZE(fields); f++) {
        PyObject *shape = PyTuple_GET_ITEM(PyTuple_GET_ITEM(form->shapes, f), 1);
        size_t levels = PyLong_AsSize_t(PyTuple_GET_ITEM(PyTuple_GET_ITEM(form->shapes, f), 0));
        if (levels > planes - plane) return f;
        int width = job->program->picks[plane].width_in;
        char *values;
        const uint8_t *mask;
        if (!open_field(&job->loans, form, PyList_GET_ITEM(fields, f), shape, width, &values, &mask))
            return f;
        for (size_t level = 0; level < levels; level++, plane++) {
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

/* Returns the piece's size, or ~f if field f must first be converted to a plain, fitting array. */
static PyObject *write_piece(Job *job, const Form *form, PyObject *fields, PyObject *target) {
    const Program *program = job->program;
    Block source, *piece = &job->result;
    const uint8_t **invalid = borrow(&job->loans, program->planes * sizeof(uint8_t *));
    Py_buffer *out;
    if (!invalid || !(source.values = borrow(&job->loans, program->planes * sizeof(char *))) ||
        !(out = borrow_view(&job->loans, target, PyBUF_WRITABLE)) || !describe_result(job, 1))
        return NULL;
    size_t room = block_size(&piece->head, piece->planes) + program->planes * padded(program->rows);
    if ((size_t)out->len < room || (uintptr_t)out->buf % 8)
        return refuse("a piece's buffer is too small or not aligned"), NULL;
    if (PyList_GET_SIZE(fields) != PyTuple_GET_SIZE(form->shapes))
        return refuse("a piece lacks a field"), NULL;
    Py_ssize_t unfit = open_fields(job, form, fields, &source, invalid);
    if (unfit >= 0) {
        PyErr_Clear();
        return PyLong_FromSsize_t(~unfit);
    }
    if (!locate(&job->loans, piece, out->buf)) return NULL;

    PyThreadState *state = let_go(program);
    for (size_t plane = 0, end; plane < program->planes; plane = end) {
        end = run_planes(program, &source, piece, NULL, job->scratch, plane);
        for (; plane < end; plane++)
            if (invalid[plane]) write_mask(program, form, piece, plane, invalid[plane]);
    }
    seal_block(piece, out->buf);
    take_back(state);
    return PyLong_FromSize_t(piece->head.size);
}

static PyObject *py_write(PyObject *module, PyObject *args) {
    Job job = {0};
    Form form;
    PyObject *fields, *target, *size = NULL;
    if (PyArg_ParseTuple(args, "O&(OOOO!y#)O!O", as_program, &job.program, &form.plain, &form.masked,
                         &form.no_mask, &PyTuple_Type, &form.shapes, &form.owned, &form.cells,
                         &PyList_Type, &fields, &target))
        size = write_piece(&job, &form, fields, target);
    release(job.loans);
    return size;
}
