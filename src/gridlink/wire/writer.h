/* Appends puts to a holder's log of puts, in order and without a sync. `put_log.py` reads the records.
 *
 * A line's thread hands it a granted put, and it answers the rank once the kernel has the record.
 * After one failure it writes no more, and shuts the line of each put that it is given.
 * A writer of its own serves a log of horizons, whose records Python makes and places.
 * Python keeps its files open, and its segments mapped, and the pieces that Python has added alive.
 */

enum { BLOCK = 4096 };

typedef struct Job {
    struct Job *next;
    Line *line; /* to be answered, unless it has been freed */
    Answer answer;
    bool is_pythons;
    int file; /* if it is not -1, later records go there */
    char *path; /* of that file */
    off_t at; /* where in it the piece goes, if this job has one */
    Body *body;
    const char *piece;
    size_t size, head_size;
    char head[];
} Job;

typedef struct {
    PyObject_HEAD
    Queue *queue;
    long number, finished;
    pthread_mutex_t lock;
    pthread_cond_t work;
    Job *first, *last; /* the first stays while it is being written */
    int file, error;
    off_t end;
    char *path;
    struct stat opened;
    bool has_file, is_closed;
} Writer;

static void say(Line *line, const char *bytes, size_t size);
static void shut(Line *line);

static Job *new_job(size_t head_size) {
    Job *job = need(malloc(sizeof(Job) + head_size));
    return *job = (Job){.file = -1, .head_size = head_size}, job;
}

static Job *new_record(Span author, Span message, size_t size) {
    Job *job = new_job(sizeof(Header) + author.size + message.size);
    char *text = job->head + sizeof(Header);
    memcpy(mempcpy(text, author.data, author.size), message.data, message.size);
    Header header = {htole32(author.size + message.size), htole64(job->size = size)};
    spell(xxh3.whole(text, author.size + message.size), header.digest);
    return memcpy(job->head, &header, sizeof header), job;
}

static void free_job(Job *job) { release(job->body), free(job->path), free(job); }

/* The first file overtakes the records that wait for it. */
static void hand_to(Writer *self, Job *job) {
    pthread_mutex_lock(&self->lock);
    if (job->file >= 0 && !self->has_file && !self->error && self->first) job->next = self->first, self->first = job;
    else *(self->first ? &self->last->next : &self->first) = job, self->last = job;
    self->has_file |= job->file >= 0;
    pthread_mutex_unlock(&self->lock);
    pthread_cond_signal(&self->work);
}

static void forget_line(Writer *self, Line *line) {
    pthread_mutex_lock(&self->lock);
    for (Job *job = self->first; job; job = job->next)
        if (job->line == line) job->line = NULL;
    pthread_mutex_unlock(&self->lock);
}

static Job *due_job(Writer *self) { return self->has_file || self->error ? self->first : NULL; }

static void finish_job(Writer *self, int error) {
    pthread_mutex_lock(&self->lock);
    Job *job = self->first;
    const bool is_news = error && !self->error;
    self->first = job->next, self->finished++;
    if (is_news) self->error = error;
    if (job->line) self->error ? shut(job->line) : say(job->line, job->answer.frame, job->answer.size);
    pthread_mutex_unlock(&self->lock);
    if (job->is_pythons) {
        lock(self->queue);
        push(self->queue, need(calloc(1, sizeof(Event))), WRITTEN, self->number);
        unlock(self->queue, true);
    }
    free_job(job);
}

/* Gives 0, or an `errno`. */
static int write_parts(int file, struct iovec parts[2], off_t at) {
    while (parts[0].iov_len || parts[1].iov_len) {
        ssize_t count = pwritev(file, parts, 2, at);
        if (count < 0 && errno == EINTR) continue;
        if (count <= 0) return count ? errno : EIO;
        at += count;
        for (int k = 0; k < 2; k++) {
            const size_t here = Py_MIN((size_t)count, parts[k].iov_len);
            parts[k] = (struct iovec){(char *)parts[k].iov_base + here, parts[k].iov_len - here}, count -= here;
        }
    }
    return 0;
}

/* Before an heir reads a file, it makes that read-only and removes its old name: see takeover.py. */
static int check_place(const Writer *self) {
    struct stat found;
    if (stat(self->path, &found)) return errno;
    if (found.st_ino != self->opened.st_ino || found.st_dev != self->opened.st_dev) return ENOENT;
    return found.st_mode & S_IWUSR ? 0 : EPERM;
}

static int do_job(Writer *self, const Job *job) {
    if (job->file >= 0) {
        free(self->path);
        self->file = job->file, self->path = need(strdup(job->path));
        if (fstat(self->file, &self->opened)) return errno;
        self->end = job->at;
    }
    if (!job->head_size && !job->size) return 0;
    struct iovec parts[] = {{job->head_size ? (char *)job->head : NULL, job->head_size}, {(char *)job->piece, job->size}};
    const int error = write_parts(self->file, parts, self->end);
    self->end += (job->head_size + job->size + BLOCK - 1) / BLOCK * BLOCK;
    return error ? error : check_place(self);
}

static PyObject *writer_run(Writer *self, PyObject *unused) {
    Py_BEGIN_ALLOW_THREADS
    for (;;) {
        pthread_mutex_lock(&self->lock);
        while (!due_job(self) && !self->is_closed) pthread_cond_wait(&self->work, &self->lock);
        const Job *job = self->is_closed ? NULL : self->first;
        const int error = self->error;
        pthread_mutex_unlock(&self->lock);
        if (!job) break;
        finish_job(self, error ? error : do_job(self, job));
    }
    Py_END_ALLOW_THREADS
    Py_RETURN_NONE;
}

static PyObject *writer_peek(Writer *self, PyObject *unused) {
    const Job *job = self->is_closed ? NULL : due_job(self);
    if (!job) Py_RETURN_NONE;
    return Py_BuildValue("iy#y#", job->file, job->head, (Py_ssize_t)job->head_size, job->piece, (Py_ssize_t)job->size);
}

static PyObject *writer_finish(Writer *self, PyObject *error) {
    if (!due_job(self)) return PyErr_Format(PyExc_ValueError, "no job is due");
    return finish_job(self, PyObject_IsTrue(error) ? EIO : 0), Py_NewRef(Py_None);
}

static PyObject *add_for_python(Writer *self, Job *job) {
    job->is_pythons = true;
    return hand_to(self, job), Py_NewRef(Py_None);
}

static PyObject *writer_add(Writer *self, PyObject *args) {
    Span author, message;
    PyArrayObject *piece;
    if (!PyArg_ParseTuple(args, "y#y#O!", &author.data, &author.size, &message.data, &message.size, &PyArray_Type, &piece)) return NULL;
    Job *job = new_record(author, message, PyArray_NBYTES(piece));
    return job->piece = PyArray_BYTES(piece), add_for_python(self, job);
}

static PyObject *writer_mark(Writer *self, PyObject *unused) { return add_for_python(self, new_job(0)); }

static PyObject *writer_switch(Writer *self, PyObject *args) {
    int file;
    const char *path;
    if (!PyArg_ParseTuple(args, "iy", &file, &path)) return NULL;
    Job *job = new_job(0);
    return job->file = file, job->path = need(strdup(path)), hand_to(self, job), Py_NewRef(Py_None);
}

/* The copy is aligned, since the file may be open for direct writes. */
static PyObject *writer_place(Writer *self, PyObject *args) {
    int file;
    const char *path;
    long long at;
    Span record;
    if (!PyArg_ParseTuple(args, "iyLy#", &file, &path, &at, &record.data, &record.size)) return NULL;
    if (file < 0 || !record.size || record.size % BLOCK) return PyErr_Format(PyExc_ValueError, "a record takes whole blocks of a file");
    Job *job = new_job(0);
    char *copy = memcpy(need(aligned_alloc(BLOCK, record.size)), record.data, record.size);
    *(job->body = need(malloc(sizeof(Body)))) = (Body){1, copy};
    job->file = file, job->path = need(strdup(path)), job->at = at, job->piece = copy, job->size = record.size;
    return add_for_python(self, job);
}

static PyObject *writer_stop(Writer *self, PyObject *args) {
    int error, is_closed;
    if (!PyArg_ParseTuple(args, "ip", &error, &is_closed)) return NULL;
    pthread_mutex_lock(&self->lock);
    self->error = self->error ? self->error : error, self->is_closed |= is_closed;
    pthread_mutex_unlock(&self->lock);
    return pthread_cond_signal(&self->work), Py_NewRef(Py_None);
}

static PyObject *writer_progress(Writer *self, PyObject *unused) {
    pthread_mutex_lock(&self->lock);
    const long finished = self->finished, is_busy = self->first != NULL, error = self->error;
    pthread_mutex_unlock(&self->lock);
    return Py_BuildValue("lNl", finished, PyBool_FromLong(is_busy), error);
}

static PyObject *writer_new(PyTypeObject *type, PyObject *args, PyObject *keywords) {
    PyObject *queue;
    long number;
    if (!PyArg_ParseTuple(args, "O!l", &QueueType, &queue, &number)) return NULL;
    Writer *self = (Writer *)type->tp_alloc(type, 0); /* Zeros are a condition's first state too. */
    if (self) self->queue = (Queue *)Py_NewRef(queue), self->number = number;
    return (PyObject *)self;
}

static void writer_free(Writer *self) {
    for (Job *job; (job = self->first); free_job(job)) self->first = job->next;
    free(self->path);
    Py_DECREF(self->queue);
    Py_TYPE(self)->tp_free(self);
}

static PyTypeObject WriterType = {
    TYPE(Writer, writer_free),
    .tp_new = writer_new,
    .tp_methods = (PyMethodDef[]){{"run", (PyCFunction)writer_run, METH_NOARGS},
                                  {"peek", (PyCFunction)writer_peek, METH_NOARGS},
                                  {"finish", (PyCFunction)writer_finish, METH_O},
                                  {"add", (PyCFunction)writer_add, METH_VARARGS},
                                  {"mark", (PyCFunction)writer_mark, METH_NOARGS},
                                  {"switch", (PyCFunction)writer_switch, METH_VARARGS},
                                  {"place", (PyCFunction)writer_place, METH_VARARGS},
                                  {"stop", (PyCFunction)writer_stop, METH_VARARGS},
                                  {"progress", (PyCFunction)writer_progress, METH_NOARGS},
                                  {NULL}},
};
