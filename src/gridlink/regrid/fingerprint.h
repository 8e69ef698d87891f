/* Tells whether a frame's masked arrays are unused, and just as they were made. */

INLINE uint64_t mixed(uint64_t state, uintptr_t word) {
    state = (state ^ word) * 0x9e3779b97f4a7c15;
    return state ^ state >> 32;
}

/* Takes in all that can be changed of an array, and who refers to it or to its memory. */
static uint64_t mix_array(uint64_t state, PyObject *object) {
    while (object && PyArray_Check(object)) {
        PyArrayObject_fields *array = (PyArrayObject_fields *)object;
        state = mixed(mixed(state, Py_REFCNT(object)), (uintptr_t)Py_TYPE(object));
        state = mixed(mixed(state, (uintptr_t)array->data), (uintptr_t)array->descr);
        state = mixed(mixed(state, array->flags), (uintptr_t)array->weakreflist);
        for (int axis = 0; axis < array->nd; axis++)
            state = mixed(mixed(state, array->dimensions[axis]), array->strides[axis]);
        object = array->base;
    }
    return state;
}

/* For a dict of masked arrays: 0 if anything but its one owner and this call refers to it, or
 * anything else to one of them or its mask. Otherwise a number that any change would alter. */
static PyObject *py_fingerprint(PyObject *module, PyObject *fields) {
    if (!PyDict_Check(fields) || Py_REFCNT(fields) > 2) return PyLong_FromLong(0);
    uint64_t state = Py_REFCNT(fields);
    PyObject *field, *name, *value;
    for (Py_ssize_t place = 0; PyDict_Next(fields, &place, NULL, &field);) __builtin_prefetch(field);
    for (Py_ssize_t place = 0; PyDict_Next(fields, &place, NULL, &field);) {
        if (Py_REFCNT(field) > 1) return PyLong_FromLong(0);
        PyObject *attributes = PyObject_GenericGetDict(field, NULL);
        if (!attributes) return NULL;
        state = mixed(mix_array(state, field), Py_REFCNT(attributes));
        bool lent = false;
        for (Py_ssize_t at = 0; PyDict_Next(attributes, &at, &name, &value);) {
            state = mixed(mixed(state, (uintptr_t)name), (uintptr_t)value);
            if (!PyArray_CheckExact(value)) continue;
            state = mix_array(state, value);
            lent |= Py_REFCNT(value) > 1;
        }
        Py_DECREF(attributes);
        if (lent) return PyLong_FromLong(0);
    }
    return PyLong_FromUnsignedLongLong(state | 1ull << 63);
}

/* For a list of arrays: bytes that say where each lies, its type, and its flags. */
static PyObject *py_layout(PyObject *module, PyObject *arrays) {
    if (!PyList_Check(arrays)) return refuse("arrays are not a list"), NULL;
    PyObject **items = PySequence_Fast_ITEMS(arrays), **end = items + PyList_GET_SIZE(arrays);
    size_t words = 0;
    for (PyObject **item = items; item < end; item++)
        words += PyArray_Check(*item) ? 2 + 2 * PyArray_NDIM((PyArrayObject *)*item) : 1;
    PyObject *layout = PyBytes_FromStringAndSize(NULL, 8 * words);
    int64_t *word = layout ? (int64_t *)PyBytes_AS_STRING(layout) : NULL;
    for (PyObject **item = items; layout && item < end; item++) {
        PyArrayObject_fields *array = (PyArrayObject_fields *)*item;
        if (!PyArray_Check(*item)) {
            *word++ = -1;
            continue;
        }
        *word++ = (int64_t)(array->flags & 0xffff) << 40 | (int64_t)array->nd << 32 |
                  array->descr->byteorder << 24 | (array->descr->type_num & 0xffffff);
        *word++ = (intptr_t)array->data;
        for (int axis = 0; axis < array->nd; axis++) *word++ = array->dimensions[axis], *word++ = array->strides[axis];
    }
    return layout;
}
