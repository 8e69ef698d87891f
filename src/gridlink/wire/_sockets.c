/* Calls on a socket that keep the GIL when they are brief, as Python's own do not. */
#include "../regrid/memory.h"

#include <signal.h>
#include <sys/sendfile.h>
#include <sys/socket.h>

enum { FIRST_READ = 32 << 10, BRIEF = 64 << 10, MOST_PARTS = 512 };

static PyObject *receive(PyObject *module, PyObject *descriptor) {
    char bytes[FIRST_READ];
    long socket = PyLong_AsLong(descriptor);
    if (PyErr_Occurred()) return NULL;
    ssize_t count = recv(socket, bytes, sizeof bytes, MSG_DONTWAIT);
    if (count < 0) return errno == EAGAIN ? Py_NewRef(Py_None) : PyErr_SetFromErrno(PyExc_OSError);
    return PyBytes_FromStringAndSize(bytes, count);
}

/* Each returns 1 if the socket took all that it was offered, 0 if it is full, and -1 on an error. */

static int send_failed(void) {
    if (errno == EINTR) return 1; /* It is offered again. */
    return errno == EAGAIN ? 0 : (PyErr_SetFromErrno(PyExc_OSError), -1);
}

/* Unlike `sendmsg`, `sendfile` has no flag against SIGPIPE, which kills a model that does not ignore it. */
static ssize_t sendfile_quietly(int socket, int file, off_t *at, size_t size) {
    sigset_t pipe, before;
    sigemptyset(&pipe), sigaddset(&pipe, SIGPIPE);
    pthread_sigmask(SIG_BLOCK, &pipe, &before);
    ssize_t sent = sendfile(socket, file, at, size);
    int error = errno;
    if (!sigismember(&before, SIGPIPE)) {
        if (sent < (ssize_t)size) sigtimedwait(&pipe, NULL, &(struct timespec){0});
        pthread_sigmask(SIG_SETMASK, &before, NULL);
    }
    return errno = error, sent;
}

static int send_extent(int socket, PyObject *unsent, PyObject *extent) {
    int descriptor;
    long long start, end;
    PyObject *file;
    if (!PyArg_ParseTuple(extent, "iLLO", &descriptor, &start, &end, &file)) return -1;
    off_t at = start;
    PyThreadState *state = let_go(true);
    ssize_t sent = sendfile_quietly(socket, descriptor, &at, end - start);
    take_back(state);
    if (sent < 0) return send_failed();
    if (at == end) return PyList_SetSlice(unsent, 0, 1, NULL) ? -1 : 1;
    PyObject *rest = Py_BuildValue("iLLO", descriptor, (long long)at, end, file);
    return rest ? PyList_SetItem(unsent, 0, rest) : -1;
}

static struct iovec memory_of(PyObject *part) {
    if (PyBytes_CheckExact(part)) return (struct iovec){PyBytes_AS_STRING(part), PyBytes_GET_SIZE(part)};
    if (PyMemoryView_Check(part))
        return (struct iovec){PyMemoryView_GET_BUFFER(part)->buf, PyMemoryView_GET_BUFFER(part)->len};
    return (struct iovec){PyArray_BYTES((PyArrayObject *)part), PyArray_DIM((PyArrayObject *)part, 0)};
}

static int send_memory(int socket, PyObject *unsent) {
    struct iovec parts[MOST_PARTS];
    Py_ssize_t count = 0, whole = 0, bytes = 0, queued = PyList_GET_SIZE(unsent);
    for (; count < Py_MIN(queued, MOST_PARTS) && !PyTuple_CheckExact(PyList_GET_ITEM(unsent, count)); count++)
        bytes += (parts[count] = memory_of(PyList_GET_ITEM(unsent, count))).iov_len;
    int flags = MSG_NOSIGNAL | MSG_DONTWAIT | (count < queued ? MSG_MORE : 0);
    PyThreadState *state = let_go(bytes > BRIEF);
    ssize_t sent = sendmsg(socket, &(struct msghdr){.msg_iov = parts, .msg_iovlen = count}, flags);
    take_back(state);
    if (sent < 0) return send_failed();
    while (whole < count && (size_t)sent >= parts[whole].iov_len) sent -= parts[whole++].iov_len;
    if (PyList_SetSlice(unsent, 0, whole, NULL)) return -1;
    if (whole == count) return 1;
    PyObject *view = PyMemoryView_FromObject(PyList_GET_ITEM(unsent, 0));
    PyObject *rest = view ? PySequence_GetSlice(view, sent, PY_SSIZE_T_MAX) : NULL;
    Py_XDECREF(view);
    return rest ? PyList_SetItem(unsent, 0, rest) : -1;
}

static PyObject *send_all(PyObject *module, PyObject *args) {
    int socket, taken = 1;
    PyObject *unsent;
    if (!PyArg_ParseTuple(args, "iO!", &socket, &PyList_Type, &unsent)) return NULL;
    while (taken == 1 && PyList_GET_SIZE(unsent)) {
        PyObject *first = PyList_GET_ITEM(unsent, 0);
        taken = PyTuple_CheckExact(first) ? send_extent(socket, unsent, first) : send_memory(socket, unsent);
    }
    return taken < 0 ? NULL : PyBool_FromLong(taken);
}

static PyMethodDef functions[] = {{"receive", receive, METH_O}, {"send", send_all, METH_VARARGS}, {NULL}};
static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_sockets", NULL, -1, functions};

PyMODINIT_FUNC PyInit__sockets(void) { return PyModule_Create(&definition); }
