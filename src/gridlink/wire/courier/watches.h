/* Watching how far a shard's ranks have read one input. `wire/segment.py` has the layout.
 *
 * A rank notes a read, and then rings if its note has reached its alarm. The courier sets an alarm,
 * and then looks at the note. So one of them sees the other.
 */

typedef struct { int64_t *note, limit; } Reader;

typedef struct {
    Item item;
    long alarm, receipt; /* so far after a note */
    bool is_armed;
    int64_t due;
    size_t count, lagging; /* The readers from `lagging` on have been seen to reach `due`. */
    Reader readers[];
} Watch;

static void set_alarm(const Watch *self, const Reader *reader, int64_t note) {
    store_word(reader->note + self->alarm, Py_MIN(note, reader->limit));
}

/* All must reach `due`, so it is enough that one laggard at a time rings when it has. */
static bool has_moved(Watch *self) {
    for (Reader *reader = self->readers; reader < self->readers + self->count; reader++)
        if (load_word(reader->note) >= reader->limit) return true;
    for (; self->lagging; self->lagging--) {
        Reader *reader = self->readers + self->lagging - 1;
        set_alarm(self, reader, self->due);
        int64_t note = load_word(reader->note);
        if (note < self->due) return note >= reader->limit;
        set_alarm(self, reader, reader->limit);
    }
    return true;
}

static void look_at(Watch *self) {
    if (self->is_armed && has_moved(self)) self->is_armed = false, tell(&self->item, DUE);
}

FUNCTION(watch) {
    Watch like = {0};
    PyObject *memories;
    long word;
    if (!PyArg_ParseTuple(args, "O&lO!lll", item_in, &like.item.courier, &like.item.token, &PyTuple_Type, &memories, &word,
                          &like.alarm, &like.receipt))
        return NULL;
    size_t size = sizeof like + (like.count = PyTuple_GET_SIZE(memories)) * sizeof(Reader);
    Watch *watch = memcpy(alloca(size), &like, sizeof like);
    for (size_t k = 0; k < like.count; k++)
        watch->readers[k] = (Reader){word_in((Windows *)PyTuple_GET_ITEM(memories, k), word)};
    return new_item(watch, size, args, &like.item.courier->watches);
}

FUNCTION(arm) {
    Watch *self;
    long long due;
    PyObject *limits;
    if (!PyArg_ParseTuple(args, "O&LO!", item_in, &self, &due, &PyList_Type, &limits)) return NULL;
    if ((size_t)PyList_GET_SIZE(limits) != self->count) return PyErr_Format(PyExc_ValueError, "each reader needs a limit");
    LOCKED(self->item.courier) {
        for (size_t k = 0; k < self->count; k++) {
            self->readers[k].limit = PyLong_AsLongLong(PyList_GET_ITEM(limits, k));
            set_alarm(self, self->readers + k, INT64_MAX);
        }
        self->due = due, self->lagging = self->count, self->is_armed = true;
        look_at(self);
    }
    return PyErr_Occurred() ? NULL : Py_NewRef(Py_None);
}

FUNCTION(spread) {
    Watch *self;
    long long returned = INT64_MAX, first = INT64_MAX, last = 0;
    if (!item_in(args, (void **)&self)) return NULL;
    for (Reader *reader = self->readers; reader < self->readers + self->count; reader++) {
        int64_t receipt = load_word(reader->note + self->receipt), note = load_word(reader->note);
        returned = Py_MIN(returned, Py_MIN(receipt, note)), first = Py_MIN(first, note), last = Py_MAX(last, note);
    }
    return Py_BuildValue("LLL", returned, first, last);
}
