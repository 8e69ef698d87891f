/* Frames on a socket, which every message of every step passes through twice.
 *
 *     the message's length | the body's length | the body's digest | the message | the body
 */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <structmember.h>
#define NPY_NO_DEPRECATED_API NPY_2_0_API_VERSION
#define NPY_TARGET_VERSION NPY_2_0_API_VERSION
#include <endian.h>
#include <numpy/arrayobject.h>
#include <stdbool.h>
#include <sys/sendfile.h>
#include <sys/socket.h>

enum { DIGEST = 16, LONG_BODY = 1 << 20, SPARES = 3 };

typedef struct __attribute__((packed)) {
    uint32_t length;
    uint64_t size;
    char digest[DIGEST];
} Header;

static PyObject *Refused, *digest_of, *new_hasher;

/* Giving up the GIL for a short call can cost a whole switch interval to win it back. */
static PyThreadState *let_go(size_t bytes) { return bytes > 64 << 10 ? PyEval_SaveThread() : NULL; }

static void take_back(PyThreadState *state) {
    if (state) PyEval_RestoreThread(state);
}

/* Asking numpy for an array's buffer takes far longer than making a view of its memory. */
static PyObject *call_on(PyObject *function, const char *memory, size_t size, int access) {
    PyObject *view = PyMemoryView_FromMemory((char *)memory, size, access);
    PyObject *result = view ? PyObject_CallOneArg(function, view) : NULL;
    Py_XDECREF(view);
    return result;
}

#include "body.h"

typedef struct {
    PyObject_HEAD
    int descriptor;
    PyObject *encode, *decode, *unsent;
    PyObject *gate; /* until the greeting has come: the function that judges it */
    char *held;     /* the start of a frame */
    size_t held_size;
    PyObject *message, *hasher; /* of the body that is being read */
    Body *body;
    Py_ssize_t lacking, left_from;
    int reuse;
    PyObject *spares[SPARES];
} Frames;

#include "receiving.h"
#include "sending.h"

static int frames_init(Frames *self, PyObject *args, PyObject *keywords) {
    PyObject *encode, *decode, *gate;
    if (self->unsent) return PyErr_Format(PyExc_TypeError, "a channel is made once"), -1;
    if (!PyArg_ParseTuple(args, "iOOOp", &self->descriptor, &encode, &decode, &gate, &self->reuse) ||
        !(self->unsent = PyList_New(0)))
        return -1;
    self->encode = Py_NewRef(encode);
    self->decode = Py_NewRef(decode);
    self->gate = gate == Py_None ? NULL : Py_NewRef(gate);
    self->left_from = LONG_BODY;
    return 0;
}

static void frames_free(Frames *self) {
    PyObject *owned[] = {self->encode,  self->decode, self->unsent,          self->gate,
                         self->message, self->hasher, (PyObject *)self->body};
    for (size_t k = 0; k < Py_ARRAY_LENGTH(owned); k++) Py_XDECREF(owned[k]);
    for (int k = 0; k < SPARES; k++) Py_XDECREF(self->spares[k]);
    PyMem_Free(self->held);
    Py_TYPE(self)->tp_free(self);
}

static PyTypeObject FramesType = {
    PyVarObject_HEAD_INIT(NULL, 0)
    .tp_name = "gridlink.wire._frames.Frames",
    .tp_basicsize = sizeof(Frames),
    .tp_flags = Py_TPFLAGS_DEFAULT | Py_TPFLAGS_BASETYPE,
    .tp_new = PyType_GenericNew,
    .tp_init = (initproc)frames_init,
    .tp_dealloc = (destructor)frames_free,
    .tp_methods = (PyMethodDef[]){{"queue", (PyCFunction)queue, METH_FASTCALL},
                                  {"flush", (PyCFunction)flush, METH_NOARGS},
                                  {"receive", (PyCFunction)receive, METH_FASTCALL},
                                  {NULL}},
    .tp_members = (PyMemberDef[]){{"number", T_INT, offsetof(Frames, descriptor), 0},
                                  {"unsent", T_OBJECT_EX, offsetof(Frames, unsent), READONLY},
                                  {"gate", T_OBJECT, offsetof(Frames, gate), READONLY},
                                  {"lacking", T_PYSSIZET, offsetof(Frames, lacking), READONLY},
                                  {"left_from", T_PYSSIZET, offsetof(Frames, left_from), 0},
                                  {NULL}},
};

static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_frames", NULL, -1, NULL};

PyMODINIT_FUNC PyInit__frames(void) {
    import_array();
    PyObject *xxhash = PyImport_ImportModule("xxhash"), *module;
    if (!xxhash || !(digest_of = PyObject_GetAttrString(xxhash, "xxh3_128_digest")) ||
        !(new_hasher = PyObject_GetAttrString(xxhash, "xxh3_128")) ||
        !(Refused = PyErr_NewException("gridlink.wire._frames.Refused", PyExc_ConnectionError, NULL)) ||
        !(module = PyModule_Create(&definition)) || PyModule_AddType(module, &BodyType) ||
        PyModule_AddType(module, &FramesType) || PyModule_AddObjectRef(module, "Refused", Refused) ||
        PyModule_AddIntMacro(module, LONG_BODY))
        return NULL;
    return module;
}
