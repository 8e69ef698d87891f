/* Arrays over places in shared memory. With cold caches, numpy takes several microseconds to make
 * each from Python. */
#include "mapping.h"

static void windows_free(Windows *self) {
    while (self->count) Py_DECREF(self->window[--self->count].view);
    Py_TYPE(self)->tp_free(self);
}

static PyObject *mapped(Windows *self, void *unused) { return PyLong_FromLongLong(end_of(self, self->count)); }

static PyObject *add_window(Windows *self, PyObject *memory) {
    if (self->count == MOST_WINDOWS) return PyErr_Format(PyExc_OSError, "shared memory has grown too often");
    PyObject *view = PyMemoryView_GetContiguous(memory, PyBUF_READ, 'C');
    if (!view) return NULL;
    const Py_buffer *buffer = PyMemoryView_GET_BUFFER(view);
    int64_t end = end_of(self, self->count) + buffer->len;
    self->window[self->count] = (typeof(*self->window)){end, buffer->buf, view, !buffer->readonly};
    self->count++;
    Py_RETURN_NONE;
}

/* The array keeps its window alive, or else `owner`, which must be an array of that window. */
static PyObject *array_at(Windows *self, int64_t offset, npy_intp size, PyObject *owner) {
    if (offset >= 0 && size > end_of(self, self->count) - offset) {
        PyObject *none = PyObject_CallMethod((PyObject *)self, "map", NULL);
        if (!none) return NULL;
        Py_DECREF(none);
    }
    int k = window_of(self, offset, size);
    if (k < 0) return PyErr_Format(PyExc_ValueError, "no such place in shared memory");
    if (owner && !(PyArray_Check(owner) && PyArray_BASE((PyArrayObject *)owner) == self->window[k].view))
        return PyErr_Format(PyExc_ValueError, "a place lies in another window than its owner");
    char *memory = self->window[k].memory + (offset - end_of(self, k));
    int flags = self->window[k].writable ? NPY_ARRAY_CARRAY : NPY_ARRAY_CARRAY_RO;
    PyObject *array = PyArray_New(&PyArray_Type, 1, &size, NPY_UINT8, NULL, memory, 0, flags, NULL);
    if (array) ((PyArrayObject_fields *)array)->base = Py_NewRef(owner ? owner : self->window[k].view);
    return array;
}

static PyObject *view_of(Windows *self, PyObject *const *args, Py_ssize_t count) {
    if (count < 2 || count > 3) return PyErr_Format(PyExc_TypeError, "a place is an offset and a size");
    int64_t offset = PyLong_AsLongLong(args[0]), size = PyLong_AsLongLong(args[1]);
    if ((offset == -1 || size == -1) && PyErr_Occurred()) offset = -1, PyErr_Clear();
    return array_at(self, offset, size, count == 3 ? args[2] : NULL);
}

static PyObject *views_of(Windows *self, PyObject *const *args, Py_ssize_t count) {
    if (count != 3 || !PyObject_TypeCheck(args[0], &WordsType) || !PyList_Check(args[2]))
        return PyErr_Format(PyExc_TypeError, "places are named by words, a start and a list");
    const Words *words = (Words *)args[0];
    size_t start = PyLong_AsSize_t(args[1]);
    PyObject *arrays = PyList_New(PyList_GET_SIZE(args[2]));
    for (Py_ssize_t k = 0; arrays && k < PyList_GET_SIZE(arrays); k++) {
        size_t at = start + PyLong_AsSize_t(PyList_GET_ITEM(args[2], k));
        bool named = !PyErr_Occurred() && at < (size_t)words->count && at + 1 < (size_t)words->count;
        const volatile int64_t *place = words->words + at;
        PyObject *array = named ? array_at(self, place[0], place[1], NULL)
                                : PyErr_Format(PyExc_IndexError, "no such word");
        if (array) PyList_SET_ITEM(arrays, k, array);
        else Py_CLEAR(arrays);
    }
    return arrays;
}

static PyObject *write_at(Windows *self, PyObject *const *args, Py_ssize_t count) {
    if (count != 2 || !PyBytes_Check(args[1])) return PyErr_Format(PyExc_TypeError, "only bytes are written");
    PyArrayObject *place = (PyArrayObject *)array_at(self, PyLong_AsLongLong(args[0]), Py_SIZE(args[1]), NULL);
    bool writable = place && !PyArray_FailUnlessWriteable(place, "shared memory");
    if (writable) memcpy(PyArray_DATA(place), PyBytes_AS_STRING(args[1]), Py_SIZE(args[1]));
    Py_XDECREF(place);
    return writable ? Py_NewRef(Py_None) : NULL;
}

static PyObject *read_at(Windows *self, PyObject *const *args, Py_ssize_t count) {
    PyArrayObject *place = (PyArrayObject *)view_of(self, args, count);
    PyObject *bytes = place ? PyBytes_FromStringAndSize(PyArray_DATA(place), PyArray_DIM(place, 0)) : NULL;
    Py_XDECREF(place);
    return bytes;
}

static PyTypeObject WindowsType = {
    PyVarObject_HEAD_INIT(NULL, 0)
    .tp_name = "gridlink.wire._words.Windows",
    .tp_basicsize = sizeof(Windows),
    .tp_flags = Py_TPFLAGS_DEFAULT | Py_TPFLAGS_BASETYPE,
    .tp_new = PyType_GenericNew,
    .tp_dealloc = (destructor)windows_free,
    .tp_getset = (PyGetSetDef[]){{"mapped", (getter)mapped}, {NULL}},
    .tp_methods = (PyMethodDef[]){{"add", (PyCFunction)add_window, METH_O},
                                  {"view", (PyCFunction)view_of, METH_FASTCALL},
                                  {"views", (PyCFunction)views_of, METH_FASTCALL},
                                  {"write", (PyCFunction)write_at, METH_FASTCALL},
                                  {"read", (PyCFunction)read_at, METH_FASTCALL},
                                  {NULL}},
};
