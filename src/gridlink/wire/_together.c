/* Reads several sockets at once. One thread copies about 4 GB/s out of the kernel, and handing
   each socket to a Python thread costs more than the copy of a piece. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <pthread.h>
#include <stdatomic.h>
#include <sys/socket.h>

enum { MOST = 64, THREADS = 4 };

typedef struct {
    int descriptors[MOST];
    Py_buffer views[MOST];
    Py_ssize_t filled[MOST];
    int count;
    atomic_int next;
} Batch;

/* It takes what has arrived and never waits. An error is left for the next read to find. */
static void *work(void *argument) {
    Batch *batch = argument;
    for (int k; (k = atomic_fetch_add(&batch->next, 1)) < batch->count;) {
        Py_buffer *view = &batch->views[k];
        ssize_t count = recv(batch->descriptors[k], view->buf, view->len, MSG_DONTWAIT);
        batch->filled[k] = count > 0 ? count : 0;
    }
    return NULL;
}

static PyObject *receive(PyObject *module, PyObject *rooms) {
    if (!PyList_Check(rooms) || PyList_GET_SIZE(rooms) > MOST)
        return PyErr_Format(PyExc_ValueError, "a list of at most %d rooms is needed", MOST);
    Batch batch = {0};
    PyObject *counts = NULL;
    for (int k = 0; k < PyList_GET_SIZE(rooms); batch.count = ++k)
        if (!PyArg_Parse(PyList_GET_ITEM(rooms, k), "(iw*)", &batch.descriptors[k], &batch.views[k]))
            goto release;

    Py_BEGIN_ALLOW_THREADS
    pthread_t helpers[THREADS - 1];
    int started = 0;
    while (started < THREADS - 1 && 2 * (started + 1) < batch.count &&
           pthread_create(&helpers[started], NULL, work, &batch) == 0)
        started++;
    work(&batch);
    while (started) pthread_join(helpers[--started], NULL);
    Py_END_ALLOW_THREADS

    counts = PyList_New(batch.count);
    for (int k = 0; counts && k < batch.count; k++) {
        PyObject *count = PyLong_FromSsize_t(batch.filled[k]);
        if (count) PyList_SET_ITEM(counts, k, count);
        else Py_CLEAR(counts);
    }
release:
    for (int k = 0; k < batch.count; k++) PyBuffer_Release(&batch.views[k]);
    return counts;
}

static PyMethodDef methods[] = {{"receive", receive, METH_O, NULL}, {0}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_together", NULL, 0, methods};

PyMODINIT_FUNC PyInit__together(void) { return PyModule_Create(&definition); }
