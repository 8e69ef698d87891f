/* Appends to a holder's file of digests, and sends the answers that waited for that.
 *
 * Each write takes all the entries that have gathered. They are numbered from 1. A record is their
 * length and digest, a MessagePack array of them, and zeros to the end of a block.
 */

enum { PAGE = 4096, RECORD_HEAD = 4 + DIGEST, ARRAY_HEAD = 5, LONGEST_ANSWER = 96 };

typedef struct { char *data; size_t size, room; } Bytes;
typedef struct { int file; long end, full; char path[PATH_MAX]; } Log;

typedef struct {
    Line *line;
    long entry;
    size_t size;
    char frame[LONGEST_ANSWER];
} Answer;

typedef struct {
    PyObject_HEAD
    Queue *queue;
    long number, block;
    long added, begun, written, awaited; /* entries. Python is told of the one that is awaited */
    long abandoned;                      /* the last that went to an earlier file */
    Bytes entries, answers, due;
    pthread_mutex_t answering; /* held while `due` names lines */
    Log log, next_log;
    double began;
    int epoll, bell, lines, error;
    bool active, asleep, closed, full;
} Writer;

static void append(Bytes *bytes, const void *more, size_t size) {
    if (bytes->size + size > bytes->room) bytes->data = need(realloc(bytes->data, bytes->room = 2 * (bytes->size + size)));
    if (size) memcpy(bytes->data + bytes->size, more, size);
    bytes->size += size;
}

static void unlock_and_rouse(Writer *self, bool urgent) {
    bool rings = self->asleep && (self->closed || (self->active && self->added > self->begun));
    self->asleep &= !rings;
    unlock(self->queue, urgent);
    if (rings) eventfd_write(self->bell, 1);
}

/* The next record and its size, or NULL. */
static char *begin_write(Writer *self, double now, size_t *size) {
    lock(self->queue);
    if (!self->active || self->added == self->begun) return unlock(self->queue, false), NULL;
    int former = self->next_log.full ? self->log.file : -1;
    if (self->next_log.full) self->log = self->next_log, self->next_log.file = -1, self->next_log.full = 0;
    uint32_t length = ARRAY_HEAD + self->entries.size, count = htobe32(self->added - self->begun);
    *size = (RECORD_HEAD + length + self->block - 1) / self->block * self->block;
    char *record = memset(need(aligned_alloc(PAGE, (*size + PAGE - 1) / PAGE * PAGE)), 0, *size), *text = record + RECORD_HEAD;
    text[0] = 0xdd, memcpy(text + 1, &count, 4), memcpy(text + ARRAY_HEAD, self->entries.data, self->entries.size);
    self->entries.size = 0, self->begun = self->added, self->began = now;
    unlock(self->queue, false);
    if (former >= 0) close(former);
    memcpy(record, &(uint32_t){htole32(length)}, 4), spell(xxh3.whole(text, length), record + 4);
    return record;
}

/* Takes out the answers that are due, and drops those for a line that is `gone`. */
static void sift_answers(Writer *self, Line *gone) {
    Answer *all = (Answer *)self->answers.data;
    size_t kept = 0;
    for (size_t k = 0; k < self->answers.size / sizeof *all; k++)
        if (all[k].entry <= self->written) append(&self->due, all + k, sizeof *all);
        else if (all[k].line != gone) all[kept++] = all[k];
    self->answers.size = kept * sizeof *all;
}

static void end_write(Writer *self, size_t size, int error) {
    pthread_mutex_lock(&self->answering), lock(self->queue);
    bool filled = (self->log.end += size) >= self->log.full && !self->full && !self->next_log.full;
    bool news = error || filled || (self->written < self->awaited && self->awaited <= self->begun);
    if (error) self->error = error, self->active = false;
    else self->written = self->begun;
    self->began = 0, self->full |= filled;
    if (news) push(self->queue, need(calloc(1, sizeof(Event))), WRITTEN, self->number);
    sift_answers(self, NULL);
    unlock(self->queue, news);
    Answer *due = (Answer *)self->due.data;
    for (; self->due.size; due++, self->due.size -= sizeof *due) say(due->line, due->frame, due->size);
    pthread_mutex_unlock(&self->answering);
}

/* Gives `errno`, which is ENOENT if the file has moved, or an heir has made it read-only. It was opened with O_DSYNC. */
static int write_record(const Log *log, const char *record, size_t size) {
    for (size_t done = 0; done < size;) {
        ssize_t count = pwrite(log->file, record + done, size - done, log->end + done);
        int error = count < 0 ? errno : 0, flags = error == EINVAL ? fcntl(log->file, F_GETFL) : 0;
        if (flags & O_DIRECT) fcntl(log->file, F_SETFL, flags & ~O_DIRECT); /* That may need larger blocks. */
        else if (error && error != EINTR) return error;
        done += Py_MAX(count, 0);
    }
    struct statx own, named; /* Once a file's times have been asked for, Linux makes its next write change the inode. */
    if (statx(log->file, "", AT_EMPTY_PATH, STATX_INO | STATX_MODE, &own)) return errno;
    if (statx(AT_FDCWD, log->path, 0, STATX_INO, &named)) return errno;
    bool same_device = own.stx_dev_major == named.stx_dev_major && own.stx_dev_minor == named.stx_dev_minor;
    return same_device && own.stx_ino == named.stx_ino && own.stx_mode & S_IWUSR ? 0 : ENOENT;
}

/* Serves its own lines until there is something to write. False once there never will be. */
static bool await_entries(Writer *self) {
    for (;; serve_ready(self->epoll, true)) {
        lock(self->queue);
        bool ready = self->active && self->added > self->begun, over = self->closed && !self->lines;
        self->asleep = !ready && !over;
        unlock(self->queue, false);
        if (ready || over) return ready;
    }
}

static PyObject *writer_run(Writer *self, PyObject *unused) {
    Py_BEGIN_ALLOW_THREADS
    for (size_t size; await_entries(self);) {
        struct timespec now;
        clock_gettime(CLOCK_MONOTONIC, &now);
        char *record = begin_write(self, now.tv_sec + 1e-9 * now.tv_nsec, &size);
        if (record) end_write(self, size, write_record(&self->log, record, size));
        free(record);
        serve_ready(self->epoll, false); /* Offers that came meanwhile share the next write. */
    }
    Py_END_ALLOW_THREADS
    Py_RETURN_NONE;
}

static PyObject *writer_wait(Writer *self, PyObject *unused) {
    PyThreadState *state = PyEval_SaveThread();
    bool ready = await_entries(self);
    return PyEval_RestoreThread(state), PyBool_FromLong(ready);
}

static PyObject *writer_begin(Writer *self, PyObject *args) {
    double now;
    size_t size;
    if (!PyArg_ParseTuple(args, "d", &now)) return NULL;
    char *record = begin_write(self, now, &size);
    if (!record) Py_RETURN_NONE;
    PyObject *write = Py_BuildValue("iyly#", self->log.file, self->log.path, self->log.end, record, (Py_ssize_t)size);
    return free(record), write;
}

static PyObject *writer_end(Writer *self, PyObject *args) {
    int size, error;
    return PyArg_ParseTuple(args, "ii", &size, &error) ? end_write(self, size, error), Py_NewRef(Py_None) : NULL;
}

static PyObject *writer_add(Writer *self, PyObject *entry) {
    if (!PyBytes_Check(entry)) return PyErr_Format(PyExc_TypeError, "an entry is bytes");
    lock(self->queue);
    append(&self->entries, PyBytes_AS_STRING(entry), PyBytes_GET_SIZE(entry));
    self->awaited = ++self->added;
    return unlock_and_rouse(self, false), PyLong_FromLong(self->awaited);
}

static PyObject *writer_pause(Writer *self, PyObject *for_good) {
    lock(self->queue);
    self->active = false, self->abandoned = self->begun, self->closed |= for_good == Py_True;
    return unlock_and_rouse(self, false), Py_NewRef(Py_None);
}

static PyObject *writer_resume(Writer *self, PyObject *args) {
    Log log = {0};
    const char *path;
    if (!PyArg_ParseTuple(args, "iyl", &log.file, &path, &log.full)) return NULL;
    if (log.file >= 0) { /* or else it is driven step by step, with no thread */
        if (self->epoll < 0) self->epoll = epoll_create1(EPOLL_CLOEXEC);
        if (self->bell < 0) self->bell = eventfd(0, EFD_CLOEXEC);
        bool deaf = epoll_ctl(self->epoll, EPOLL_CTL_ADD, self->bell, &(struct epoll_event){EPOLLIN | EPOLLET}) && errno != EEXIST;
        if (deaf || (log.file = fcntl(log.file, F_DUPFD_CLOEXEC, 0)) < 0) return PyErr_SetFromErrno(PyExc_OSError);
    }
    strncpy(log.path, path, PATH_MAX - 1);
    lock(self->queue);
    int unused = self->next_log.file;
    self->next_log = log, self->active = true, self->full = false, self->error = 0;
    unlock_and_rouse(self, false);
    if (unused >= 0) close(unused);
    Py_RETURN_NONE;
}

static PyObject *writer_new(PyTypeObject *type, PyObject *args, PyObject *keywords) {
    PyObject *queue;
    long number, block;
    if (!PyArg_ParseTuple(args, "O!ll", &QueueType, &queue, &number, &block)) return NULL;
    Writer *self = (Writer *)type->tp_alloc(type, 0);
    if (!self) return NULL;
    self->queue = (Queue *)Py_NewRef(queue), self->number = number, self->block = Py_MAX(block, 1);
    self->log.file = self->next_log.file = self->epoll = self->bell = -1;
    return (PyObject *)self;
}

static void writer_free(Writer *self) {
    int files[] = {self->log.file, self->next_log.file, self->epoll, self->bell};
    for (size_t k = 0; k < Py_ARRAY_LENGTH(files); k++)
        if (files[k] >= 0) close(files[k]);
    free(self->entries.data), free(self->answers.data), free(self->due.data);
    Py_DECREF(self->queue);
    Py_TYPE(self)->tp_free(self);
}

static PyTypeObject WriterType = {
    TYPE(Writer, writer_free),
    .tp_new = writer_new,
    .tp_methods = (PyMethodDef[]){{"run", (PyCFunction)writer_run, METH_NOARGS},
                                  {"wait", (PyCFunction)writer_wait, METH_NOARGS},
                                  {"begin", (PyCFunction)writer_begin, METH_VARARGS},
                                  {"end", (PyCFunction)writer_end, METH_VARARGS},
                                  {"add", (PyCFunction)writer_add, METH_O},
                                  {"pause", (PyCFunction)writer_pause, METH_O},
                                  {"resume", (PyCFunction)writer_resume, METH_VARARGS},
                                  {NULL}},
    .tp_members = (PyMemberDef[]){{"epoll", T_INT, offsetof(Writer, epoll), READONLY},
                                  {"number", T_LONG, offsetof(Writer, number), READONLY},
                                  {"begun", T_LONG, offsetof(Writer, begun), READONLY},
                                  {"written", T_LONG, offsetof(Writer, written), READONLY},
                                  {"began", T_DOUBLE, offsetof(Writer, began), READONLY},
                                  {"error", T_INT, offsetof(Writer, error), READONLY},
                                  {"full", T_BOOL, offsetof(Writer, full), READONLY},
                                  {NULL}},
};
