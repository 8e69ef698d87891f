/* The put's one pass: a model's arrays become a piece, its digest, and the rows that it sends.
 *
 * Equal valid values give equal bytes. Each few planes are hashed and regridded while they are in
 * cache, so the model's arrays are read from memory once, and the piece is not read at all.
 */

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

/* Gives a plane its mask, if any owned cell is invalid. */
VECTORISED static bool write_mask(const Program *program, const Form *form, Masks *masks,
                                  size_t plane, const uint8_t *restrict invalid) {
    uint8_t any = 0;
    for (Py_ssize_t cell = 0; cell < form->cells; cell++) any |= invalid[cell] & -form->owned[cell];
    if (!any) return true;

    uint8_t *valid = (uint8_t *)mask_of(masks->block, masks->block->head.masks + 1);
    for (const Run *next = program->run; next < program->run + program->runs; next++) {
        const Run run = *next;
        for (size_t k = 0; k < (size_t)run.length; k++) valid[run.to + k] = !invalid[run.from.row + k];
    }
    for (const Move *move = program->move, *end = move + program->moves; move < end; move++)
        valid[move->to] = !invalid[move->from.row];
    return give_mask(masks, plane, (char *)valid);
}

VECTORISED static void clear_invalid(const Block *piece, size_t plane) {
    const uint8_t *restrict valid = (uint8_t *)mask_of(piece, piece->planes[plane].mask);
    size_t rows = valid ? piece->head.rows : 0;
    uint64_t *wide = (uint64_t *)piece->values[plane];
    uint32_t *narrow = (uint32_t *)piece->values[plane];
    if (piece->planes[plane].width == 8)
        for (size_t row = 0; row < rows; row++) wide[row] &= -(uint64_t)valid[row];
    else
        for (size_t row = 0; row < rows; row++) narrow[row] &= -(uint32_t)valid[row];
}

/* The jobs that make rows of the piece. They read it through `cached`, a second view of it. */
typedef struct {
    Block cached;
    Job *jobs;
    size_t count;
} Rows;

/* Each order is an array and programs, whose blocks go end to end in it. Gives the sizes of those. */
static PyObject *open_rows(Arena *arena, Rows *rows, PyObject *orders) {
    size_t count = 0;
    for (Py_ssize_t k = 0; k < PyList_GET_SIZE(orders); k++) {
        PyObject *order = PyList_GET_ITEM(orders, k);
        if (!PyTuple_Check(order) || !PyTuple_GET_SIZE(order)) return refuse("a bad order"), NULL;
        count += PyTuple_GET_SIZE(order) - 1;
    }
    if (!(rows->jobs = borrow(arena, count * sizeof(Job)))) return NULL;
    PyObject *sizes = PyList_New(PyList_GET_SIZE(orders));
    for (Py_ssize_t k = 0; sizes && k < PyList_GET_SIZE(orders); k++) {
        PyObject *order = PyList_GET_ITEM(orders, k);
        size_t used = 0, room;
        char *out = memory_of(PyTuple_GET_ITEM(order, 0), NPY_ARRAY_WRITEABLE, &room);
        bool sound = out != NULL;
        for (Py_ssize_t at = 1; sound && at < PyTuple_GET_SIZE(order); at++) {
            Job *job = rows->jobs + rows->count++;
            *job = (Job){arena, PyCapsule_GetPointer(PyTuple_GET_ITEM(order, at), CAPSULE), &rows->cached};
            sound = job->program && (job->program->blocks == 1 || refuse("a route needs other pieces")) &&
                    prepare_job(job);
            if (sound && ((uintptr_t)out % 8 || used + block_size(&job->result.head, job->result.planes) > room))
                sound = refuse("the buffer for a route's rows is too small or not aligned");
            if (!(sound = sound && locate(arena, &job->result, out + used))) break;
            seal_block(&job->result, out + used);
            used += job->result.head.size;
        }
        PyObject *size = sound ? PyLong_FromSize_t(used) : NULL;
        if (size) PyList_SET_ITEM(sizes, k, size);
        else Py_CLEAR(sizes);
    }
    return sizes;
}

/* Lets each job go as far as it can with the planes before `written`. */
static void make_rows(Rows *rows, size_t written) {
    for (Job *job = rows->jobs; job < rows->jobs + rows->count; job++)
        while (job->made < job->program->planes) {
            size_t plane = job->made, end = Py_MIN(plane + BATCH, job->program->planes);
            while (plane < end && (size_t)job->program->picks[plane].source < written) plane++;
            if (plane < end) break;
            advance(job);
        }
}

/* A plane that the model has just as the piece needs it goes past the cache, if the piece is large. */
static Hash fill_piece(Job *job, const Block *source, Rows *rows, char *out, void *hasher) {
    const Program *program = job->program;
    Block *piece = &job->result;
    const bool streams = program->whole_block && piece->head.size > CACHE;
    xxh3.reset(hasher);
    xxh3.update(hasher, out, piece->values[0] - out);
    for (size_t k = 0; k < rows->count; k++) run_masks(rows->jobs + k);
    for (size_t plane = 0, end; plane < program->planes; plane = end) {
        bool as_it_is = streams && !piece->planes[plane].mask;
        end = as_it_is ? plane + 1 : run_planes(program, source, piece, NULL, job->scratch, plane, false);
        for (; plane < end; plane++) {
            size_t bytes = (size_t)program->rows * piece->planes[plane].width, hashed = as_it_is * bytes;
            rows->cached.values[plane] = (as_it_is ? source : piece)->values[plane];
            clear_invalid(piece, plane);
            hash_and_stream(hasher, piece->values[plane], source->values[plane], hashed);
            xxh3.update(hasher, piece->values[plane] + hashed, padded(bytes) - hashed);
        }
        make_rows(rows, end);
    }
    xxh3.update(hasher, piece->masks, out + piece->head.size - piece->masks);
    return xxh3.end(hasher);
}

/* Returns the piece's size, its digest and each order's size; or the number of a field that must
 * first be converted to a plain, fitting array. The fields' masks are appended to `fields`, which
 * keeps them alive meanwhile. */
static PyObject *write_piece(Job *job, const Form *form, PyObject *fields, PyObject *target,
                             PyObject *orders) {
    const Program *program = job->program;
    Block source, *piece = &job->result;
    Rows rows = {0};
    const uint8_t **invalid = borrow(job->arena, program->planes * sizeof(uint8_t *));
    size_t length;
    char *out;
    if (!invalid || !(source.values = borrow(job->arena, 2 * program->planes * sizeof(char *))) ||
        !(out = memory_of(target, NPY_ARRAY_WRITEABLE, &length)) || !describe_result(job, 1))
        return NULL;
    size_t room = block_size(&piece->head, piece->planes) + program->planes * padded(program->rows);
    if (length < room || (uintptr_t)out % 8)
        return refuse("a piece's buffer is too small or not aligned"), NULL;
    Py_ssize_t unfit = open_fields(job, form, fields, &source, invalid);
    if (unfit >= 0) {
        PyErr_Clear();
        return PyLong_FromSsize_t(unfit);
    }
    if (!locate(job->arena, piece, out)) return NULL;
    Masks masks = {job->arena, piece, program->rows};
    for (size_t plane = 0; plane < program->planes; plane++)
        if (invalid[plane] && !write_mask(program, form, &masks, plane, invalid[plane])) return NULL;
    seal_block(piece, out);
    rows.cached = *piece;
    rows.cached.values = source.values + program->planes;
    PyObject *sizes = open_rows(job->arena, &rows, orders);
    void *hasher = sizes ? xxh3.create() : NULL;
    if (!hasher) return sizes ? (Py_DECREF(sizes), PyErr_NoMemory()) : NULL;

    PyThreadState *state = let_go(work_of(program) > BRIEF);
    Hash hash = fill_piece(job, &source, &rows, out, hasher);
    take_back(state);
    xxh3.free(hasher);
    return Py_BuildValue("KNN", (unsigned long long)piece->head.size, digest_bytes(hash), sizes);
}

static PyObject *py_write(PyObject *module, PyObject *const *args, Py_ssize_t count) {
    Room room;
    Arena arena = ON_STACK(room);
    Job job = {.arena = &arena, .program = called_with(args, count, 8)};
    if (!job.program) return NULL;
    if (!PyList_Check(args[3]) || !PyBytes_Check(args[6]) || !PyBytes_Check(args[7]))
        return refuse("an output's orders, shapes or cells are of the wrong type"), NULL;
    Form form = {args[4], args[5], (int64_t *)PyBytes_AS_STRING(args[6]),
                 (uint8_t *)PyBytes_AS_STRING(args[7]), PyBytes_GET_SIZE(args[7])};
    PyObject *written = write_piece(&job, &form, args[1], args[2], args[3]);
    release(&arena);
    return written;
}
