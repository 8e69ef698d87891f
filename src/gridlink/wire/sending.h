/* From messages and bodies to a socket.
 *
 * What is unsent is a list of bytes, arrays, views of those, and extents. An extent is a tuple of a
 * file's descriptor, a start, an end and whatever keeps the file open.
 */

enum { MOST_PARTS = 512 };

static PyObject *extent_of(Body *body) {
    PyObject *file;
    int descriptor;
    long long start;
    if (!PyArg_Parse(body->source, "(OL)", &file, &start) ||
        (descriptor = PyObject_AsFileDescriptor(file)) < 0)
        return NULL;
    return Py_BuildValue("iLLO", descriptor, start, start + PyArray_DIM(body->data, 0), file);
}

static PyObject *queue(Frames *self, PyObject *const *args, Py_ssize_t count) {
    Body *body = count == 2 && args[1] != Py_None ? (Body *)args[1] : NULL;
    if (count < 1 || count > 2 || (body && !Py_IS_TYPE(body, &BodyType)))
        return PyErr_Format(PyExc_TypeError, "a frame is a message, and perhaps a body");
    PyObject *text = PyObject_CallOneArg(self->encode, args[0]), *rest = NULL;
    if (!text) return NULL;
    size_t length = PyBytes_GET_SIZE(text), size = body ? PyArray_DIM(body->data, 0) : 0;
    PyObject *start = PyBytes_FromStringAndSize(NULL, sizeof(Header) + length);
    if (start) {
        Header *header = (Header *)PyBytes_AS_STRING(start);
        *header = (Header){htole32(length), htole64(size)};
        if (body) memcpy(header->digest, PyBytes_AS_STRING(body->digest), DIGEST);
        memcpy(header + 1, PyBytes_AS_STRING(text), length);
        if (size) rest = body->source && body->source != Py_None ? extent_of(body) : Py_NewRef(body->data);
    }
    bool queued = start && (rest || !size) && !PyList_Append(self->unsent, start) &&
                  (!rest || !PyList_Append(self->unsent, rest));
    Py_DECREF(text), Py_XDECREF(start), Py_XDECREF(rest);
    return queued ? Py_NewRef(Py_None) : NULL;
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

static int send_extent(Frames *self, PyObject *extent) {
    int descriptor;
    long long start, end;
    PyObject *file;
    if (!PyArg_ParseTuple(extent, "iLLO", &descriptor, &start, &end, &file)) return -1;
    off_t at = start;
    PyThreadState *state = let_go(true);
    ssize_t sent = sendfile_quietly(self->descriptor, descriptor, &at, end - start);
    take_back(state);
    if (sent < 0) return send_failed();
    if (at == end) return PyList_SetSlice(self->unsent, 0, 1, NULL) ? -1 : 1;
    PyObject *rest = Py_BuildValue("iLLO", descriptor, (long long)at, end, file);
    return rest ? PyList_SetItem(self->unsent, 0, rest) : -1;
}

static struct iovec memory_of(PyObject *part) {
    if (PyBytes_CheckExact(part)) return (struct iovec){PyBytes_AS_STRING(part), PyBytes_GET_SIZE(part)};
    if (PyMemoryView_Check(part))
        return (struct iovec){PyMemoryView_GET_BUFFER(part)->buf, PyMemoryView_GET_BUFFER(part)->len};
    return (struct iovec){PyArray_BYTES((PyArrayObject *)part), PyArray_DIM((PyArrayObject *)part, 0)};
}

static int send_memory(Frames *self) {
    struct iovec parts[MOST_PARTS];
    PyObject *unsent = self->unsent;
    Py_ssize_t count = 0, whole = 0, bytes = 0, queued = PyList_GET_SIZE(unsent);
    for (; count < Py_MIN(queued, MOST_PARTS) && !PyTuple_CheckExact(PyList_GET_ITEM(unsent, count)); count++)
        bytes += (parts[count] = memory_of(PyList_GET_ITEM(unsent, count))).iov_len;
    int flags = MSG_NOSIGNAL | MSG_DONTWAIT | (count < queued ? MSG_MORE : 0);
    PyThreadState *state = let_go(bytes > BRIEF);
    ssize_t sent = sendmsg(self->descriptor, &(struct msghdr){.msg_iov = parts, .msg_iovlen = count}, flags);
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

static PyObject *flush(Frames *self, PyObject *unused) {
    int taken = 1;
    while (taken == 1 && PyList_GET_SIZE(self->unsent)) {
        PyObject *first = PyList_GET_ITEM(self->unsent, 0);
        taken = PyTuple_CheckExact(first) ? send_extent(self, first) : send_memory(self);
    }
    return taken < 0 ? NULL : PyBool_FromLong(taken);
}
