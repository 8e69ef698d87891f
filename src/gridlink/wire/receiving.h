/* From a socket's bytes to messages and checked bodies. */

#define MAX_HELLO (1L << 10)
enum { FIRST_READ = 32 << 10, BOUNCE = 128 << 10, MOST_PAUSES = 16 };

static bool refuse(const char *why) {
    PyErr_SetString(Refused, why);
    return false;
}

/* For the result of a `recv`: its count, 0 if nothing had come, or -1 with an exception set. */
static Py_ssize_t judge(Py_ssize_t count, int error) {
    if (count < 0 && error == EAGAIN) return 0;
    errno = error;
    if (count < 0) PyErr_SetFromErrno(PyExc_OSError);
    if (count == 0) PyErr_SetString(PyExc_ConnectionResetError, "closed by the other end");
    return count ? count : -1;
}

/* Reads from the socket, or with `read` if there is one. Its result is as `judge` gives. */
static Py_ssize_t fill(Frames *self, PyObject *read, char *memory, size_t room) {
    if (!read) {
        Py_ssize_t count = recv(self->descriptor, memory, room, MSG_DONTWAIT);
        return judge(count, errno);
    }
    PyObject *result = call_on(read, memory, room, PyBUF_WRITE);
    if (!result && PyErr_ExceptionMatches(PyExc_BlockingIOError)) return PyErr_Clear(), 0;
    Py_ssize_t count = result ? PyLong_AsSsize_t(result) : -1;
    Py_XDECREF(result);
    return count < 0 ? -1 : judge(count, 0);
}

/* With `reuse`, an earlier body's memory serves again once nothing else refers to it. */
static PyObject *memory_for(Frames *self, npy_intp size) {
    PyObject **spares = self->spares;
    self->cold = false;
    if (self->landing) {
        PyObject *given = PyObject_CallFunction(self->landing, "On", self->message, size);
        if (given != Py_None) {
            if (!given || (PyArray_Check(given) && PyArray_ISCARRAY((PyArrayObject *)given) &&
                           PyArray_NBYTES((PyArrayObject *)given) == size))
                return given;
            return Py_DECREF(given), PyErr_Format(PyExc_TypeError, "a landing does not fit its body");
        }
        Py_DECREF(given);
        self->cold = size > 2 * BOUNCE;
    }
    for (int k = 0; k < SPARES && spares[k]; k++)
        if (Py_REFCNT(spares[k]) == 1 && PyArray_DIM((PyArrayObject *)spares[k], 0) == size)
            return Py_NewRef(spares[k]);
    PyObject *memory = PyArray_SimpleNew(1, &size, NPY_UINT8);
    if (!memory) return PyErr_Format(Refused, "no memory for a body of %zd bytes", size);
    if (self->reuse) {
        Py_XDECREF(spares[SPARES - 1]);
        memmove(spares + 1, spares, (SPARES - 1) * sizeof *spares);
        spares[0] = Py_NewRef(memory);
    }
    return memory;
}

/* Adds the message that was being read, and its body, to `found`. */
static bool complete(Frames *self, PyObject *found) {
    PyObject *pair = PyTuple_Pack(2, self->message, self->body ? (PyObject *)self->body : Py_None);
    bool added = pair && !PyList_Append(found, pair);
    Py_XDECREF(pair);
    Py_CLEAR(self->message);
    Py_CLEAR(self->body);
    return added;
}

static char *next_byte(const Frames *self) {
    return PyArray_BYTES(self->body->data) + PyArray_DIM(self->body->data, 0) - self->lacking;
}

/* Takes the next bytes of the body, which are hashed while they are in cache. It needs no GIL. */
static void absorb(Frames *self, const char *bytes, size_t count) {
    char *place = next_byte(self);
    if (bytes != place) copy(place, bytes, count, self->cold);
    xxh3.update(self->hasher, bytes, count);
    self->lacking -= count;
}

static bool check_body(Frames *self, PyObject *found) {
    if (self->lacking) return true;
    char digest[DIGEST];
    spell(xxh3.end(self->hasher), digest);
    bool sound = !memcmp(digest, PyBytes_AS_STRING(self->body->digest), DIGEST);
    return sound ? complete(self, found) : refuse("a body does not match its digest");
}

/* Reads until the body is whole or its sender pauses, and gives the last result of `recv`.
 * A cold body passes through a buffer that stays in cache, so that its own memory is only written. */
static Py_ssize_t drain(Frames *self) {
    static _Thread_local char *bounce;
    if (self->cold && !bounce) bounce = aligned_alloc(LINE, BOUNCE);
    struct pollfd socket = {self->descriptor, POLLIN};
    for (int pauses = self->patience ? MOST_PAUSES : 0;;) {
        char *into = self->cold && bounce ? bounce : next_byte(self);
        size_t room = Py_MIN(self->lacking, (into == bounce ? 1 : 2) * (size_t)BOUNCE);
        Py_ssize_t count = recv(self->descriptor, into, room, MSG_DONTWAIT);
        if (count > 0) absorb(self, into, count);
        if (count > 0 && self->lacking) continue;
        await_rest(self->descriptor, self->lacking, &self->awaited);
        if (count < 0 && errno == EAGAIN && pauses-- && poll(&socket, 1, self->patience) > 0) continue;
        return count < 0 && errno == EINTR ? (errno = EAGAIN, count) : count;
    }
}

static bool read_body(Frames *self, PyObject *read, PyObject *found) {
    Py_ssize_t count = 1;
    if (read) {
        while (self->lacking && (count = fill(self, read, next_byte(self), self->lacking)) > 0)
            absorb(self, next_byte(self), count);
    } else if (lend(self)) {
        return true;
    } else {
        PyThreadState *state = let_go(self->lacking > BRIEF);
        count = drain(self);
        int error = errno;
        take_back(state);
        count = judge(count, error);
    }
    return count >= 0 && check_body(self, found);
}

static bool decode(Frames *self, const char *text, size_t length) {
    if ((self->message = call_on(self->decode, text, length, PyBUF_READ))) return true;
    PyObject *kind, *error, *traceback;
    PyErr_Fetch(&kind, &error, &traceback);
    PyErr_NormalizeException(&kind, &error, &traceback);
    if (traceback) PyException_SetTraceback(error, traceback);
    Py_XDECREF(PyObject_CallMethod((PyObject *)self, "raise_for", "(O)", error));
    Py_XDECREF(kind), Py_XDECREF(error), Py_XDECREF(traceback);
    return false;
}

static bool admit(Frames *self) {
    PyObject *none = PyObject_CallOneArg(self->gate, self->message);
    Py_CLEAR(self->message);
    if (!none) return false;
    Py_DECREF(none);
    Py_CLEAR(self->gate);
    return true;
}

/* Takes the frames whose messages are whole. Returns the bytes used, or -1. */
static Py_ssize_t split(Frames *self, const char *data, size_t end, PyObject *found) {
    size_t at = 0;
    while (end - at >= sizeof(Header)) {
        const Header *header = (const Header *)(data + at);
        size_t length = le32toh(header->length), size = le64toh(header->size);
        if (self->gate && (length > MAX_HELLO || size)) return refuse("no greeting"), -1;
        if (length > MAX_MESSAGE || size > MAX_BODY)
            return PyErr_Format(Refused, "a message of %zu bytes with a body of %zu is over the limit",
                                length, size), -1;
        if (end - at < sizeof(Header) + length) break;
        if (!decode(self, data + at + sizeof(Header), length)) return -1;
        at += sizeof(Header) + length;
        if (self->gate || !has_body(header)) {
            if (!(self->gate ? admit(self) : complete(self, found))) return -1;
            continue;
        }
        PyObject *memory = memory_for(self, size);
        self->body = new_body(memory, memory ? PyBytes_FromStringAndSize(header->digest, DIGEST) : NULL);
        if (!self->body) return -1;
        size_t here = Py_MIN(size, end - at);
        self->lacking = size;
        xxh3.reset(self->hasher);
        absorb(self, data + at, here);
        if (!check_body(self, found)) return -1;
        at += here;
    }
    return at;
}

static bool hold(Frames *self, const char *data, size_t size) {
    char *held = PyMem_Realloc(self->held, self->held_size + size);
    if (!held) return refuse("no memory for a message");
    memcpy(held + self->held_size, data, size);
    self->held = held, self->held_size += size;
    return true;
}

static bool read_frames(Frames *self, PyObject *read, PyObject *found) {
    char fresh[FIRST_READ], *data = fresh;
    Py_ssize_t end = fill(self, read, fresh, sizeof fresh);
    if (end <= 0) return end == 0;
    if (self->held) {
        if (!hold(self, fresh, end)) return false;
        data = self->held, end = self->held_size;
    }
    Py_ssize_t used = split(self, data, end, found);
    if (used < 0) return false;
    if (used || !self->held) {
        char *spent = self->held;
        self->held = NULL, self->held_size = 0;
        bool kept = used == end || hold(self, data + used, end - used);
        PyMem_Free(spent);
        if (!kept) return false;
    }
    if (!self->lacking || read_body(self, read, found)) return true;
    if (!PyErr_ExceptionMatches(PyExc_ConnectionResetError)) return false;
    PyErr_Clear(); /* The messages before it stand, and the next look finds an end again. */
    return true;
}

static PyObject *receive(Frames *self, PyObject *const *args, Py_ssize_t count) {
    if (self->lent) return PyList_New(0);
    if (self->message && !self->lacking) return refuse("a spoilt frame"), NULL;
    PyObject *found = PyList_New(0), *read = count ? args[0] : NULL;
    if (found && !(self->lacking ? read_body : read_frames)(self, read, found)) Py_CLEAR(found);
    return found;
}
