/* A rank's connection, which a thread reads for as long as it lasts. */

enum { PAGE = 4096, BOUNCE = 128 << 10, HUGE_BODY = 4 << 20, TLS_RECORD = 16 << 10, MOST_READS = 4, MOST_EVENTS = 64 };
enum { MOST_PIECES = 4, MOST_CALLS = 32 }; /* on one grant, before Python is woken to fold, or to renew a horizon */

typedef struct { char *data; size_t size, room; } Bytes;

static void append(Bytes *bytes, const void *more, size_t size) {
    if (bytes->size + size > bytes->room) bytes->data = need(realloc(bytes->data, bytes->room = 2 * (bytes->size + size)));
    if (size) memcpy(bytes->data + bytes->size, more, size);
    bytes->size += size;
}

struct Line {
    PyObject_HEAD
    Queue *queue;
    Cipher *cipher;
    long number;
    Bytes grants;
    long passed, handled; /* frames, to and by Python. No call may overtake one. */
    enum { HEADER, TEXT, BODY } part;
    char *place;
    size_t lacking;
    Header header;
    Event *frame;
    void *hasher;
    pthread_mutex_t sending;
    Bytes said; /* while it has no socket */
    int socket, epoll, awaited, error;
    bool is_shut;
    Writer *writer;   /* if its puts are written before they are answered */
    PyObject *author; /* the bytes that begin their records */
    Windows *segment; /* which has the pieces, unless they are the frames' bodies. The writer keeps it alive */
};

#define EACH_GRANT(grant, line) \
    for (Grant *grant = (Grant *)line->grants.data; (char *)grant - line->grants.data < (ptrdiff_t)line->grants.size; grant++)

/* Only short messages go to a rank. If it has left so many unread that they do not fit, it attaches anew. */
static void say(Line *self, const char *bytes, size_t size) {
    pthread_mutex_lock(&self->sending);
    ssize_t sent = self->socket < 0 ? (ssize_t)size
                   : self->cipher   ? self->cipher->send(self->cipher, bytes, size)
                                    : send(self->socket, bytes, size, MSG_NOSIGNAL | MSG_DONTWAIT);
    if (sent < 0 && errno == ETIMEDOUT) self->error = errno;
    if (sent < (ssize_t)size) shutdown(self->socket, SHUT_WR);
    if (self->epoll < 0) append(&self->said, bytes, size);
    pthread_mutex_unlock(&self->sending);
}

/* The rank then attaches anew. */
static void shut(Line *self) {
    pthread_mutex_lock(&self->sending);
    if (self->socket >= 0) shutdown(self->socket, SHUT_WR);
    self->is_shut = true;
    pthread_mutex_unlock(&self->sending);
}

/* NULL if Python has yet to map it. */
static const char *slot_of(const Line *self, const Call *call) {
    const int k = window_of(self->segment, call->slot, call->size);
    return k < 0 ? NULL : self->segment->window[k].memory + (call->slot - end_of(self->segment, k));
}

static Job *record_of(Line *self, const Call *call) {
    const Event *frame = self->frame;
    const Span author = {PyBytes_AS_STRING(self->author), PyBytes_GET_SIZE(self->author)};
    Job *job = new_record(author, (Span){frame->text, frame->header.length}, frame->body ? frame->header.size : (size_t)call->size);
    if (frame->body) job->body = hold(frame->body), job->piece = frame->body->bytes;
    else job->piece = slot_of(self, call);
    return job->line = self, job;
}

static Grant *find_grant(Line *self, Call *call) {
    if (self->passed > self->handled || (self->frame->body && self->queue->bytes > self->queue->room)) return NULL;
    EACH_GRANT(grant, self) if (matches(grant, self->frame, call)) return !self->segment || slot_of(self, call) ? grant : NULL;
    return NULL;
}

/* The frame is whole. It is matched and queued under the lock that revokes. */
static void land(Line *self) {
    Queue *queue = self->queue;
    Answer answer = {0};
    Call call;
    lock(queue);
    Grant *grant = find_grant(self, &call);
    if (grant) {
        grant->first += grant->stride, grant->last += grant->stride;
        grant->untaken = grant->round == queue->round ? grant->untaken + 1 : 1, grant->round = queue->round;
        if (grant->answer_start.size) make_answer(grant, &call, &answer);
        if (self->writer && (self->frame->body || self->segment)) {
            Job *job = record_of(self, &call);
            job->answer = answer, answer.size = 0;
            hand_to(self->writer, job);
        }
    }
    push(queue, self->frame, grant ? GRANTED : PASSED, self->number);
    self->passed += !grant, self->frame = NULL;
    unlock(queue, !grant || grant->untaken >= (grant->stride ? MOST_PIECES : MOST_CALLS));
    if (answer.size) say(self, answer.frame, answer.size);
}

/* One part of a frame is whole. Gives 0, or a reason as `errno`. */
static int next_part(Line *self) {
    Header *header = &self->header;
    if (self->part == HEADER) {
        header->length = le32toh(header->length), header->size = le64toh(header->size);
        if (header->length > MAX_MESSAGE || header->size > MAX_BODY) return EMSGSIZE;
        if (!(self->frame = malloc(sizeof(Event) + header->length))) return ENOMEM;
        *self->frame = (Event){.header = *header};
        self->part = TEXT, self->place = self->frame->text, self->lacking = header->length;
    } else if (self->part == TEXT && (header->size || memcmp(header->digest, (char[DIGEST]){0}, DIGEST))) {
        char *body = malloc(Py_MAX(header->size, 1));
        if (!body) return ENOMEM;
        *(self->frame->body = need(malloc(sizeof(Body)))) = (Body){1, body};
        if (header->size >= HUGE_BODY) madvise(body + -(uintptr_t)body % PAGE, header->size - PAGE, MADV_HUGEPAGE);
        self->part = BODY, self->place = body, self->lacking = header->size;
        xxh3.reset(self->hasher);
    } else {
        char digest[DIGEST] = {0};
        if (self->part == BODY) spell(xxh3.end(self->hasher), digest), end_streams();
        if (memcmp(digest, header->digest, DIGEST)) return EBADMSG;
        land(self);
        self->part = HEADER, self->place = (char *)header, self->lacking = sizeof *header;
    }
    return 0;
}

/* Nobody reads a body soon, so it is stored past the cache. */
static int absorb(Line *self, const char *bytes, size_t count) {
    for (size_t here; count; bytes += here) {
        here = Py_MIN(count, self->lacking);
        self->part == BODY ? hash_and_stream(self->hasher, self->place, bytes, here) : (void)memcpy(self->place, bytes, here);
        self->place += here, self->lacking -= here, count -= here;
        for (int error; !self->lacking;)
            if ((error = next_part(self))) return error;
    }
    return 0;
}

/* Its thread does not touch the line after this, and nobody its socket. */
static void end_line(Line *self, int error) {
    epoll_ctl(self->epoll, EPOLL_CTL_DEL, self->socket, NULL);
    pthread_mutex_lock(&self->sending);
    self->socket = -1, self->error = self->error ? self->error : error;
    pthread_mutex_unlock(&self->sending);
    Queue *queue = self->queue;
    lock(queue);
    push(queue, need(calloc(1, sizeof(Event))), ENDED, self->number);
    unlock(queue, true);
}

/* epoll cannot see what waits in a cipher. So that is emptied, but for part of a record. */
static void read_line(Line *self, char *bounce) {
    ssize_t count = BOUNCE;
    int error = 0;
    for (int reads = 0; count == BOUNCE && !error && (reads < MOST_READS || self->cipher); reads++) {
        count = self->cipher ? self->cipher->receive(self->cipher, bounce, BOUNCE, reads < MOST_READS)
                             : recv(self->socket, bounce, BOUNCE, MSG_DONTWAIT);
        error = count > 0 ? absorb(self, bounce, count) : count ? errno : ECONNRESET;
    }
    if (error && error != EAGAIN && error != EINTR) return end_line(self, error);
    size_t to_come = self->part == BODY ? self->lacking - Py_MIN(self->lacking, self->cipher ? TLS_RECORD : 0) : 0;
    if (count < BOUNCE || to_come < (size_t)self->awaited) await_rest(self->socket, to_come, &self->awaited);
}

static PyObject *serve(PyObject *module, PyObject *lines) {
    _Alignas(LINE) char bounce[BOUNCE];
    struct epoll_event events[MOST_EVENTS];
    int epoll = PyObject_AsFileDescriptor(lines);
    if (epoll < 0) return NULL;
    for (PyEval_SaveThread();;)
        for (int k = 0, count = epoll_wait(epoll, events, MOST_EVENTS, -1); k < count; k++) read_line(events[k].data.ptr, bounce);
}

static PyObject *line_connect(Line *self, PyObject *args) {
    if (!PyArg_ParseTuple(args, "ii|O", &self->socket, &self->epoll, &self->cipher)) return NULL;
    int failed = epoll_ctl(self->epoll, EPOLL_CTL_ADD, self->socket, &(struct epoll_event){EPOLLIN, {self}});
    return failed ? PyErr_SetFromErrno(PyExc_OSError) : Py_NewRef(Py_None);
}

static PyObject *line_feed(Line *self, PyObject *bytes) {
    Span given;
    if (!PyArg_Parse(bytes, "y#", &given.data, &given.size)) return NULL;
    int error = self->error ? 0 : absorb(self, given.data, given.size);
    if (error) end_line(self, error);
    PyObject *said = PyBytes_FromStringAndSize(self->said.data, self->said.size);
    return self->said.size = 0, said;
}

static PyObject *line_send(Line *self, PyObject *bytes) {
    Span given;
    return PyArg_Parse(bytes, "y#", &given.data, &given.size) ? say(self, given.data, given.size), Py_NewRef(Py_None) : NULL;
}

static PyObject *line_allow(Line *self, PyObject *parts) {
    Grant new = {parts}, old = {0};
    if (!PyArg_ParseTuple(parts, "y#y#y#y#LLL", &new.start.data, &new.start.size, &new.end.data, &new.end.size,
                          &new.answer_start.data, &new.answer_start.size, &new.answer_end.data, &new.answer_end.size,
                          &new.first, &new.last, &new.stride))
        return NULL;
    if (sizeof(Header) + new.answer_start.size + LONGEST_NUMBER + new.answer_end.size > LONGEST_ANSWER)
        return PyErr_Format(PyExc_ValueError, "a grant's answer is too long");
    Py_INCREF(parts), lock(self->queue);
    EACH_GRANT(grant, self)
        if (grant->start.size == new.start.size && !memcmp(grant->start.data, new.start.data, new.start.size))
            old = *grant, *grant = new;
    if (!old.parts) append(&self->grants, &new, sizeof new);
    unlock(self->queue, false), Py_XDECREF(old.parts);
    Py_RETURN_NONE;
}

static PyObject *line_write_with(Line *self, PyObject *args) {
    PyObject *writer, *author, *segment;
    if (!PyArg_ParseTuple(args, "O!SO", &WriterType, &writer, &author, &segment)) return NULL;
    if (self->writer) return PyErr_Format(PyExc_ValueError, "a line has one writer");
    lock(self->queue);
    self->writer = (Writer *)Py_NewRef(writer), self->author = Py_NewRef(author);
    self->segment = segment == Py_None ? NULL : (Windows *)segment;
    return unlock(self->queue, false), Py_NewRef(Py_None);
}

static PyObject *line_clear(Line *self, PyObject *unused) {
    lock(self->queue);
    EACH_GRANT(grant, self) Py_DECREF(grant->parts);
    self->grants.size = 0;
    return unlock(self->queue, false), Py_NewRef(Py_None);
}

static PyObject *line_new(PyTypeObject *type, PyObject *args, PyObject *keywords) {
    PyObject *queue;
    long number;
    if (!PyArg_ParseTuple(args, "O!l", &QueueType, &queue, &number)) return NULL;
    Line *self = (Line *)type->tp_alloc(type, 0);
    if (!self) return NULL;
    self->queue = (Queue *)Py_NewRef(queue), self->number = number;
    self->place = (char *)&self->header, self->lacking = sizeof(Header), self->socket = self->epoll = -1;
    self->hasher = need(xxh3.create());
    return (PyObject *)self;
}

static void line_free(Line *self) {
    Py_DECREF(line_clear(self, NULL));
    if (self->writer) forget_line(self->writer, self), Py_DECREF(self->writer), Py_DECREF(self->author);
    if (self->frame) release(self->frame->body);
    free(self->frame), free(self->grants.data), free(self->said.data), xxh3.free(self->hasher);
    Py_DECREF(self->queue);
    Py_TYPE(self)->tp_free(self);
}

static PyTypeObject LineType = {
    TYPE(Line, line_free),
    .tp_new = line_new,
    .tp_methods = (PyMethodDef[]){{"connect", (PyCFunction)line_connect, METH_VARARGS},
                                  {"feed", (PyCFunction)line_feed, METH_O},
                                  {"send", (PyCFunction)line_send, METH_O},
                                  {"allow", (PyCFunction)line_allow, METH_VARARGS},
                                  {"write_with", (PyCFunction)line_write_with, METH_VARARGS},
                                  {"clear", (PyCFunction)line_clear, METH_NOARGS},
                                  {NULL}},
    .tp_members = (PyMemberDef[]){{"error", T_INT, offsetof(Line, error), READONLY},
                                  {"is_shut", T_BOOL, offsetof(Line, is_shut), READONLY},
                                  {"handled", T_LONG, offsetof(Line, handled), 0},
                                  {NULL}},
};
