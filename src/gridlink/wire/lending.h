/* Lending a socket to another thread for the rest of a long body. That thread never takes the GIL,
 * since handing the GIL round costs more than reading a megabyte. */

enum { WORTH_LENDING = 128 << 10 };

static bool offer(Frames *self) {
    struct epoll_event event = {EPOLLIN | EPOLLONESHOT, {self}};
    return !epoll_ctl(self->readers, EPOLL_CTL_MOD, self->descriptor, &event) ||
           !epoll_ctl(self->readers, EPOLL_CTL_ADD, self->descriptor, &event);
}

/* False if this thread is to read the body itself. */
static bool lend(Frames *self) {
    self->lent = self->readers >= 0 && self->lacking > WORTH_LENDING && offer(self);
    if (self->lent) Py_INCREF(self);
    return self->lent;
}

/* A reader's whole life. It writes the descriptor of each socket that it has done with to a pipe. */
static PyObject *read_lent(PyObject *module, PyObject *args) {
    int readers, pipe;
    if (!PyArg_ParseTuple(args, "ii", &readers, &pipe)) return NULL;
    PyEval_SaveThread();
    for (struct epoll_event event;;) {
        if (epoll_wait(readers, &event, 1, -1) < 1) continue;
        Frames *self = event.data.ptr;
        self->last_count = drain(self), self->last_error = errno;
        end_streams();
        if (self->last_count < 0 && self->last_error == EAGAIN && offer(self)) continue;
        while (write(pipe, &self->descriptor, sizeof(int)) < 0 && errno == EINTR) {}
    }
}

static PyObject *reclaim(Frames *self, PyObject *unused) {
    if (!self->lent) return PyErr_Format(PyExc_ValueError, "the socket is not lent");
    self->lent = false;
    Py_DECREF(self);
    PyObject *found = judge(self->last_count, self->last_error) < 0 ? NULL : PyList_New(0);
    if (found && !check_body(self, found)) Py_CLEAR(found);
    return found;
}
