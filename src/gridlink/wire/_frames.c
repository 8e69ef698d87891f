/* Frames on a socket, which every message of every step passes through twice. */
#include "../regrid/memory.h"

#include <poll.h>
#include <signal.h>
#include <structmember.h>
#include <sys/epoll.h>
#include <sys/sendfile.h>
#include <sys/socket.h>

#include "../regrid/digest.h"
#include "frame.h"

enum { BRIEF = 64 << 10, SPARES = 3 };

static PyObject *Refused;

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
    PyObject *landing; /* given a message and a size, it may give the memory for its body */
    PyObject *message; /* of the body that is being read */
    void *hasher;
    Body *body;
    size_t lacking;
    bool cold; /* nobody will read that body soon */
    int reuse, patience;
    int awaited; /* bytes that must come before the socket counts as readable, or 0 for any */
    PyObject *spares[SPARES];
    int readers, lent, last_error; /* see lending.h */
    Py_ssize_t last_count;
} Frames;

static bool lend(Frames *self);

#include "receiving.h"
#include "lending.h"
#include "sending.h"

static int frames_init(Frames *self, PyObject *args, PyObject *keywords) {
    PyObject *encode, *decode, *gate;
    if (self->unsent) return PyErr_Format(PyExc_TypeError, "a channel is made once"), -1;
    if (!PyArg_ParseTuple(args, "iOOOp", &self->descriptor, &encode, &decode, &gate, &self->reuse) ||
        !(self->unsent = PyList_New(0)))
        return -1;
    self->readers = -1;
    self->encode = Py_NewRef(encode);
    self->decode = Py_NewRef(decode);
    self->gate = gate == Py_None ? NULL : Py_NewRef(gate);
    return (self->hasher = xxh3.create()) ? 0 : (PyErr_NoMemory(), -1);
}

static void frames_free(Frames *self) {
    PyObject *owned[] = {self->encode,  self->decode, self->unsent,          self->gate,
                         self->message, self->landing, (PyObject *)self->body};
    for (size_t k = 0; k < Py_ARRAY_LENGTH(owned); k++) Py_XDECREF(owned[k]);
    for (int k = 0; k < SPARES; k++) Py_XDECREF(self->spares[k]);
    PyMem_Free(self->held);
    xxh3.free(self->hasher);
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
                                  {"reclaim", (PyCFunction)reclaim, METH_NOARGS},
                                  {NULL}},
    .tp_members = (PyMemberDef[]){{"number", T_INT, offsetof(Frames, descriptor), 0},
                                  {"unsent", T_OBJECT_EX, offsetof(Frames, unsent), READONLY},
                                  {"gate", T_OBJECT, offsetof(Frames, gate), READONLY},
                                  {"landing", T_OBJECT, offsetof(Frames, landing), 0},
                                  {"patience", T_INT, offsetof(Frames, patience), 0},
                                  {"readers", T_INT, offsetof(Frames, readers), 0},
                                  {"held", T_PYSSIZET, offsetof(Frames, held_size), READONLY},
                                  {"lacking", T_PYSSIZET, offsetof(Frames, lacking), READONLY},
                                  {"lent", T_INT, offsetof(Frames, lent), READONLY},
                                  {NULL}},
};

static PyMethodDef functions[] = {{"read_lent", read_lent, METH_VARARGS}, {NULL}};
static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_frames", NULL, -1, functions};

PyMODINIT_FUNC PyInit__frames(void) {
    import_array();
    PyObject *module;
    if (!load_xxh3() ||
        !(Refused = PyErr_NewException("gridlink.wire._frames.Refused", PyExc_ConnectionError, NULL)) ||
        !(module = PyModule_Create(&definition)) || PyModule_AddType(module, &BodyType) ||
        PyModule_AddType(module, &FramesType) || PyModule_AddObjectRef(module, "Refused", Refused))
        return NULL;
    return module;
}
