/* Threads that answer ranks' usual calls without the GIL. See lines.py.
 *
 * Nothing here decides. Whatever they have done goes into one queue, from which Python takes it in.
 * Each thread is a loop round steps that do not block, and the simulator drives the same steps.
 */
#include "../regrid/memory.h"

#include <pthread.h>
#include <structmember.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/uio.h>

#include "../regrid/digest.h"
#include "cipher.h"
#include "frame.h"
#include "mapping.h"

typedef enum { GRANTED, PASSED, ENDED, WRITTEN } Kind;

/* A frame's body, which Python and a writer may both hold. */
typedef struct { long holders; char *bytes; } Body;

static Body *hold(Body *body) { return __atomic_add_fetch(&body->holders, 1, __ATOMIC_RELAXED), body; }

static void release(Body *body) {
    if (body && !__atomic_sub_fetch(&body->holders, 1, __ATOMIC_ACQ_REL)) free(body->bytes), free(body);
}

typedef struct Event {
    struct Event *next;
    Kind kind;
    long source; /* the number of a line or a writer */
    Body *body;
    Header header;
    char text[];
} Event;

typedef struct {
    PyObject_HEAD
    pthread_mutex_t lock; /* also for the grants */
    Event *first, *last;
    long room, bytes; /* for bodies, and of those in the queue */
    long round;       /* how often it has been emptied */
    int bell;
    bool rung;
} Queue;

static void lock(Queue *queue) { pthread_mutex_lock(&queue->lock); }

/* An `urgent` queue wakes Python, which otherwise finds it at its next turn. */
static void unlock(Queue *queue, bool urgent) {
    bool rings = urgent && !queue->rung;
    queue->rung |= urgent;
    pthread_mutex_unlock(&queue->lock);
    if (rings) eventfd_write(queue->bell, 1);
}

static void push(Queue *queue, Event *event, Kind kind, long source) {
    event->next = NULL, event->kind = kind, event->source = source;
    *(queue->first ? &queue->last->next : &queue->first) = event;
    queue->last = event, queue->bytes += event->header.size;
}

/* For a few bytes, without which a thread could neither go on nor say so. To the run it is a crash. */
static void *need(void *memory) {
    if (!memory) Py_FatalError("no memory for a broker's thread");
    return memory;
}

static void free_body(PyObject *capsule) { release(PyCapsule_GetPointer(capsule, NULL)); }

/* The body becomes the array's only if all goes well. */
static bool hand_over(Event *event, PyObject *events) {
    PyObject *owner = event->body ? PyCapsule_New(event->body, NULL, NULL) : NULL, *data = NULL;
    if (owner) data = PyArray_SimpleNewFromData(1, &(npy_intp){event->header.size}, NPY_UINT8, event->body->bytes);
    if (event->body && !data) return Py_XDECREF(owner), false;
    if (data) PyArray_SetBaseObject((PyArrayObject *)data, owner);
    PyObject *item = Py_BuildValue("ily#Ny#", event->kind, event->source, event->text, (Py_ssize_t)event->header.length,
                                   data ? data : Py_NewRef(Py_None), event->header.digest, (Py_ssize_t)DIGEST);
    bool added = item && !PyList_Append(events, item);
    if (added && owner) PyCapsule_SetDestructor(owner, free_body);
    return Py_XDECREF(item), added;
}

/* Making objects may free others, which take the lock. So it is not held meanwhile. */
static PyObject *take(Queue *self, PyObject *events) {
    if (!PyList_Check(events)) return PyErr_Format(PyExc_TypeError, "events go into a list");
    lock(self);
    Event *event = self->first, *last = self->last;
    self->first = NULL, self->room -= self->bytes, self->bytes = 0, self->rung = false, self->round++;
    unlock(self, false);
    for (Event *next; event && hand_over(event, events); event = next) next = event->next, free(event);
    if (!event) Py_RETURN_NONE;
    lock(self);
    if (!(last->next = self->first)) self->last = last;
    self->first = event;
    return unlock(self, true), NULL;
}

static void queue_free(Queue *self) {
    for (Event *event; (event = self->first); free(event)) self->first = event->next, release(event->body);
    Py_TYPE(self)->tp_free(self);
}

#define TYPE(name, free)                                                                               \
    PyVarObject_HEAD_INIT(NULL, 0).tp_name = "gridlink.wire._lines." #name, .tp_basicsize = sizeof(name), \
    .tp_flags = Py_TPFLAGS_DEFAULT | Py_TPFLAGS_BASETYPE, .tp_dealloc = (destructor)free

static PyTypeObject QueueType = {
    TYPE(Queue, queue_free),
    .tp_new = PyType_GenericNew, /* Zeros are a mutex's first state. */
    .tp_methods = (PyMethodDef[]){{"take", (PyCFunction)take, METH_O}, {NULL}},
    .tp_members = (PyMemberDef[]){{"bell", T_INT, offsetof(Queue, bell), 0},
                                  {"room", T_LONG, offsetof(Queue, room), 0},
                                  {"rung", T_BOOL, offsetof(Queue, rung), READONLY},
                                  {NULL}},
};

#include "grants.h"
typedef struct Line Line;
#include "writer.h"
#include "line.h"

static PyMethodDef functions[] = {{"serve", serve, METH_O}, {NULL}};
static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_lines", NULL, -1, functions};

PyMODINIT_FUNC PyInit__lines(void) {
    import_array();
    PyObject *module = load_xxh3() ? PyModule_Create(&definition) : NULL;
    bool made = module && !PyModule_AddType(module, &QueueType) && !PyModule_AddType(module, &WriterType);
    made = made && !PyModule_AddIntMacro(module, BLOCK);
    return made && !PyModule_AddType(module, &LineType) ? module : NULL;
}
