/* The loops over a TLS session's records, so that the GIL is given up once for many of them.
 *
 * All of TLS is OpenSSL's. tls.py makes the session, and says where the library's functions are.
 */
#include "../regrid/memory.h"

#include <poll.h>
#include <pthread.h>
#include <structmember.h>
#include <sys/socket.h>

#include "cipher.h"

enum { WANT_READ = 2, RECORD = 16 << 10, STRIDE = 128 << 10 };
enum { MOST_PARTS = 128, MOST_PAUSES = 16 };

static struct { /* in the order of `_FUNCTIONS` in tls.py */
    int (*shake_hands)(void *), (*read)(void *, void *, int), (*write)(void *, const void *, int);
    int (*error)(const void *, int);
    void (*clear_errors)(void);
    int (*take)(void *, void *, int), (*give)(void *, const void *, int);
    long (*peek)(void *, char **);
} openssl;

typedef struct {
    Cipher cipher;
    pthread_mutex_t turn; /* one thread may read while another writes, but OpenSSL allows only one */
    void *session, *incoming, *outgoing;
    int descriptor, patience;
    int failure; /* the socket's, which is raised after the bytes before it */
    bool trusted, listening, drained;
} Records;

static PyObject *TlsError;

/* Memory for one stride, which stays in cache. A model's thread may have little stack. */
static char *scratch(void) {
    static _Thread_local char *memory;
    return memory ? memory : (memory = malloc(STRIDE));
}

/* Takes in `fresh` bytes, and fills `memory` as far as whole records go. Gives -1 if they are bad. */
static Py_ssize_t decrypt(Records *self, const char *fresh, int count, char *memory, int room) {
    pthread_mutex_lock(&self->turn);
    openssl.clear_errors();
    bool sound = !count || openssl.give(self->incoming, fresh, count) == count;
    int got = 0, last = self->trusted ? 1 : openssl.shake_hands(self->session);
    self->trusted = last == 1;
    while (last > 0 && got < room && (last = openssl.read(self->session, memory + got, room - got)) > 0)
        got += last;
    self->drained = last <= 0;
    sound = sound && (last > 0 || openssl.error(self->session, last) == WANT_READ);
    pthread_mutex_unlock(&self->turn);
    return sound ? got : -1;
}

/* Only a body can be longer than a stride, so only then is more of it waited for. */
static Py_ssize_t fill(Records *self, char *fresh, char *memory, Py_ssize_t room) {
    struct pollfd socket = {self->descriptor, POLLIN};
    const bool patient = self->patience && room > STRIDE;
    room = Py_MIN(room, INT_MAX);
    Py_ssize_t got = self->drained ? 0 : decrypt(self, NULL, 0, memory, room);
    for (int pauses = 0; 0 <= got && got < room && self->listening && !self->failure;) {
        ssize_t count = recv(self->descriptor, fresh, STRIDE, MSG_DONTWAIT);
        if (count > 0) {
            Py_ssize_t more = decrypt(self, fresh, count, memory + got, room - got);
            got = more < 0 ? more : got + more;
            if (count < STRIDE && !patient) break;
        } else if (!count || errno != EAGAIN) self->failure = count ? errno : ECONNRESET;
        else if (!patient || pauses++ >= MOST_PAUSES || poll(&socket, 1, self->patience) <= 0)
            self->listening = false;
    }
    return got;
}

static PyObject *records_read(Records *self, PyObject *view) {
    Py_buffer into;
    char *fresh = scratch();
    if (!fresh) return PyErr_NoMemory();
    if (PyObject_GetBuffer(view, &into, PyBUF_WRITABLE)) return NULL;
    PyThreadState *state = let_go(into.len > STRIDE || !self->trusted);
    Py_ssize_t got = fill(self, fresh, into.buf, into.len);
    take_back(state);
    PyBuffer_Release(&into);
    if (got > 0) return PyLong_FromSsize_t(got);
    if (got < 0) return PyErr_SetNone(TlsError), NULL;
    if (!self->failure || !self->listening) return PyErr_SetNone(PyExc_BlockingIOError), NULL;
    errno = self->failure;
    return PyErr_SetFromErrno(PyExc_OSError);
}

/* Encrypts a stride of the parts from `*next` on, and shortens them. Short ones share a record. */
static bool encrypt_stride(Records *self, char *record, struct iovec **next, const struct iovec *end) {
    openssl.clear_errors();
    for (size_t done = 0, held = 0; *next < end && done < STRIDE;) {
        struct iovec *part = *next;
        char *plain = part->iov_base;
        const bool whole = !held && part->iov_len >= RECORD;
        size_t count = Py_MIN(part->iov_len, RECORD - held);
        if (!whole) memcpy(record + held, plain, count);
        *part = (struct iovec){plain + count, part->iov_len - count};
        *next += !part->iov_len;
        if ((held += count) < RECORD && *next < end) continue;
        if (held && openssl.write(self->session, whole ? plain : record, held) <= 0) return false;
        done += held, held = 0;
    }
    return true;
}

/* Gives 0 if the socket took everything that may be sent, or else why not, as `errno` would. */
static int pour(Records *self, char *spare, struct iovec **next, const struct iovec *end) {
    int error = 0;
    for (bool more = true; more && !error;) {
        char *sealed;
        pthread_mutex_lock(&self->turn);
        if (self->trusted && !openssl.peek(self->outgoing, &sealed) && !encrypt_stride(self, spare, next, end))
            error = EPROTO;
        long size = error ? 0 : openssl.peek(self->outgoing, &sealed);
        ssize_t sent = size ? send(self->descriptor, sealed, size, MSG_NOSIGNAL | MSG_DONTWAIT) : 0;
        if (sent < size) error = sent < 0 ? errno : EAGAIN;
        for (; sent > 0; sent -= STRIDE) openssl.take(self->outgoing, spare, Py_MIN(sent, STRIDE));
        more = self->trusted && *next < end;
        pthread_mutex_unlock(&self->turn);
    }
    return error;
}

/* Sends the first few of a list of buffers, and removes what has gone. Gives 1 if the socket has room still,
 * 0 if it is full, and -1 on an error. Other threads may append to the list meanwhile. */
static int send_some(Records *self, PyObject *list) {
    char *spare = scratch();
    if (!spare) return PyErr_NoMemory(), -1;
    Py_buffer views[MOST_PARTS];
    struct iovec parts[MOST_PARTS], *next = parts;
    Py_ssize_t count = 0, bytes = 0, wanted = Py_MIN(PyList_GET_SIZE(list), MOST_PARTS);
    for (; count < wanted && !PyObject_GetBuffer(PyList_GET_ITEM(list, count), views + count, 0); count++)
        bytes += (parts[count] = (struct iovec){views[count].buf, views[count].len}).iov_len;
    PyThreadState *state = let_go(bytes > STRIDE);
    int error = count == wanted ? pour(self, spare, &next, parts + count) : 0;
    take_back(state);
    Py_ssize_t whole = next - parts, begun = whole < count ? views[whole].len - next->iov_len : 0;
    for (Py_ssize_t k = 0; k < count; k++) PyBuffer_Release(views + k);
    if (count < wanted) return -1;
    if (error && error != EAGAIN) return errno = error, PyErr_SetFromErrno(PyExc_OSError), -1;
    if (PyList_SetSlice(list, 0, whole, NULL)) return -1;
    if (!begun || !PyList_GET_SIZE(list)) return !error;
    PyObject *view = PyMemoryView_FromObject(PyList_GET_ITEM(list, 0));
    PyObject *rest = view ? PySequence_GetSlice(view, begun, PY_SSIZE_T_MAX) : NULL;
    Py_XDECREF(view);
    return rest && !PyList_SetItem(list, 0, rest) ? !error : -1;
}

static PyObject *records_flush(Records *self, PyObject *list) {
    if (!PyList_Check(list)) return PyErr_Format(PyExc_TypeError, "the parts are not a list");
    int has_room;
    do has_room = send_some(self, list);
    while (has_room > 0 && PyList_GET_SIZE(list) && self->trusted);
    return has_room < 0 ? NULL : PyBool_FromLong(has_room);
}

static ssize_t receive_for_line(Cipher *cipher, char *memory, size_t room, bool from_socket) {
    Records *self = (Records *)cipher;
    char fresh[STRIDE];
    self->listening = from_socket;
    Py_ssize_t got = fill(self, fresh, memory, room);
    return got > 0 ? got : (errno = got ? EPROTO : self->failure ? self->failure : EAGAIN, -1);
}

static ssize_t send_for_line(Cipher *cipher, const char *bytes, size_t size) {
    char spare[STRIDE];
    struct iovec part = {(char *)bytes, size}, *next = &part;
    return (errno = pour((Records *)cipher, spare, &next, &part + 1)) ? -1 : (ssize_t)size;
}

static int records_init(Records *self, PyObject *args, PyObject *keywords) {
    self->turn = (pthread_mutex_t)PTHREAD_MUTEX_INITIALIZER;
    self->drained = true, self->cipher.receive = receive_for_line, self->cipher.send = send_for_line;
    return PyArg_ParseTuple(args, "ikkk", &self->descriptor, &self->session, &self->incoming, &self->outgoing) - 1;
}

static PyTypeObject RecordsType = {
    PyVarObject_HEAD_INIT(NULL, 0)
    .tp_name = "gridlink.wire._records.Records",
    .tp_basicsize = sizeof(Records),
    .tp_flags = Py_TPFLAGS_DEFAULT,
    .tp_new = PyType_GenericNew,
    .tp_init = (initproc)records_init,
    .tp_methods = (PyMethodDef[]){{"read", (PyCFunction)records_read, METH_O},
                                  {"flush", (PyCFunction)records_flush, METH_O},
                                  {NULL}},
    .tp_members = (PyMemberDef[]){{"descriptor", T_INT, offsetof(Records, descriptor), 0},
                                  {"patience", T_INT, offsetof(Records, patience), 0},
                                  {"listening", T_BOOL, offsetof(Records, listening), 0},
                                  {"trusted", T_BOOL, offsetof(Records, trusted), READONLY},
                                  {"drained", T_BOOL, offsetof(Records, drained), READONLY},
                                  {NULL}},
};

static PyObject *bind_openssl(PyObject *module, PyObject *args) {
    bool bound = PyArg_ParseTuple(args, "kkkkkkkk", &openssl.shake_hands, &openssl.read, &openssl.write,
                                  &openssl.error, &openssl.clear_errors, &openssl.take, &openssl.give,
                                  &openssl.peek);
    return bound ? Py_NewRef(Py_None) : NULL;
}

static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_records", NULL, -1,
                                        (PyMethodDef[]){{"bind", bind_openssl, METH_VARARGS}, {NULL}}};

PyMODINIT_FUNC PyInit__records(void) {
    PyObject *module;
    if (!(TlsError = PyErr_NewException("gridlink.wire._records.TlsError", NULL, NULL)) ||
        !(module = PyModule_Create(&definition)) || PyModule_AddType(module, &RecordsType) ||
        PyModule_AddObjectRef(module, "TlsError", TlsError))
        return NULL;
    return module;
}
