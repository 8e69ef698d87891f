/* A usual get: steps 3 to 6 of docs/architecture.md. `Link._general_get` is the same in Python. */

/* As in wire/inbox.py. */
enum { PENDING = 1, READY = 2, STATE = 3 };

static const double DISK_PATIENCE = 0.25; /* seconds */

typedef struct {
    PyObject_HEAD
    Rank *rank;
    PyObject *confirm, *noted, *label, *unchanged, *forms;
    PyObject *lanes, *board, *bundles, *board_words; /* where the rows come: by lanes, or else on the board */
    Windows *inbox;
    PyObject *program, *finish, *conversion, *pool, *fingerprint, *planes, *frame_type, *frame_state, *fraction_of;
    Number time, every, note_word, receipt_word, alarm_word, lines, width, tag_in_line, window_first, window_last;
    Number unreturned, awaited, expected, expected_by;
    PyObject *own_words; /* the segment's */
    Number arrived_word, arrival_alarm_word, secured_word;
    double patience, began, expected_until;
    char awaits_disks, is_used, builds_in_place;
} Get;

/* One read in the making. */
typedef struct {
    PyObject *time, *rows, *frame, *into, *arrays;
    const int64_t *tag_at;
    int64_t tag;
    bool is_expected; /* by far, which was told before a put, and in time. That put's answer confirms the read. */
} Read;

static void end_read(Read *read) { Py_XDECREF(read->rows), Py_XDECREF(read->frame), Py_XDECREF(read->into), Py_XDECREF(read->arrays); }

static char *add_array(char *at, size_t length) {
    return length < 16 ? mempcpy(at, (char[]){0x90 + length}, 1) : mempcpy(at, (char[]){0xdc, length >> 8, length}, 3);
}

/* Queues an `ExpectReads` before a put, for each input whose next read is due by the next put. The put's round trip
 * then serves those gets too. The fields that vary are inputs, time and times. */
static bool expect_reads(const Put *put) {
    Rank *rank = put->rank;
    const Number until = put->current + put->period;
    Get *due[PyTuple_GET_SIZE(rank->gets) + 1];
    size_t count = 0, room = sizeof(Header) + room_for(rank->expect_reads);
    Number latest = 0;
    for (Py_ssize_t k = 0; k < PyTuple_GET_SIZE(rank->gets); k++) {
        Get *get = (Get *)PyTuple_GET_ITEM(rank->gets, k);
        if (get->time < 0 || get->time > until || get->expected == get->time) continue;
        due[count++] = get, room += PyBytes_GET_SIZE(get->label) + LONGEST_NUMBER, latest = Py_MAX(latest, get->time);
    }
    if (!count) return true;
    char frame[room], *at = add_array(add_part(frame + sizeof(Header), rank->expect_reads, 0), count);
    for (size_t k = 0; k < count; k++) at = mempcpy(at, PyBytes_AS_STRING(due[k]->label), PyBytes_GET_SIZE(due[k]->label));
    at = add_array(add_number(at, latest), count);
    for (size_t k = 0; k < count; k++) at = add_number(at, due[k]->time);
    OWNED *head = head_of(frame, add_part(at, rank->expect_reads, 3), 0, NULL);
    if (!head || !queue(rank->far, head, NULL)) return false;
    const double ends = now(rank) + rank->expected_for;
    for (Get **each = due, *get; each < due + count && (get = *each); each++)
        get->expected = get->time, get->expected_by = put->ticket, get->expected_until = ends;
    return true;
}

static bool is_open(const Get *get) { return load_word(word_at(get->rank, get->note_word)) == get->time; }

/* While a word has this value. It is one of `words`, which lie in `array`. If puts are in flight, it lands those instead. */
static bool sleep_on(Rank *rank, PyObject *words, void *array, const int64_t *word, Number value, double seconds) {
    const Py_ssize_t at = word - (int64_t *)PyArray_DATA((PyArrayObject *)array);
    if (PyList_GET_SIZE(rank->flying)) return land_all(rank, now(rank) + seconds);
    if (!run_handlers(rank)) return false;
    if (is_simulated(rank)) return succeeded(PyObject_CallMethod(rank->system, "sleep_on", "OnLd", words, at, value, seconds));
    const struct timespec timeout = {seconds, 1e9 * (seconds - (time_t)seconds)};
    Py_BEGIN_ALLOW_THREADS
    syscall(SYS_futex, (uint32_t *)word + PY_BIG_ENDIAN, FUTEX_WAIT, (uint32_t)value, &timeout, NULL, 0);
    Py_END_ALLOW_THREADS
    return true;
}

/* As `BoardSource.await_rows`. A bundle that lies where the rank has yet to map the inbox is left to that. */
static bool await_bundles(Get *get, Read *read, double deadline) {
    Rank *rank = get->rank;
    const int64_t *line = (int64_t *)PyArray_DATA((PyArrayObject *)get->board) + get->time / get->every % get->lines * get->width;
    for (read->tag_at = line + get->tag_in_line;;) {
        if (!MAY_STOP(rank, reading, "await_rows") || !is_open(get)) return false;
        read->tag = load_word(read->tag_at);
        if (!MAY_STOP(rank, reading, "line") || load_word(line) != get->time) return false;
        if ((read->tag & STATE) == READY) break;
        const double left = deadline - now(rank);
        if ((read->tag & STATE) != PENDING || left <= 0) return false;
        if (!sleep_on(rank, get->board_words, get->board, read->tag_at, read->tag, left)) return false;
    }
    if (!(read->rows = PyList_New(PyTuple_GET_SIZE(get->bundles)))) return false;
    for (Py_ssize_t k = 0; k < PyTuple_GET_SIZE(get->bundles); k++) {
        if (!MAY_STOP(rank, reading, "place")) return false;
        const int64_t *place = line + PyLong_AsLong(PyTuple_GET_ITEM(get->bundles, k));
        const int64_t offset = load_word(place), size = load_word(place + 1);
        const int window = window_of(get->inbox, offset, size);
        if (window < 0) return false;
        char *memory = get->inbox->window[window].memory + (offset - end_of(get->inbox, window));
        PyObject *bundle = view_of(get->inbox->window[window].view, memory, size);
        if (!bundle) return false;
        PyList_SET_ITEM(read->rows, k, bundle);
    }
    return MAY_STOP(rank, building, "frame");
}

static Wire *lane_at(const Get *get, Py_ssize_t k) { return (Wire *)PyTuple_GET_ITEM(get->lanes, k); }

/* The body of the packet that is whole in the wire's buffer, if it has its digest. */
static PyObject *sound_body(Wire *lane) {
    char *frame = PyArray_BYTES(lane->buffer) + lane->start, digest[DIGEST];
    spell(hash_of(frame + lane->head, lane->body), digest);
    if (memcmp(digest, ((Header *)frame)->digest, DIGEST)) return NULL;
    return view_of((PyObject *)lane->buffer, frame + lane->head, lane->body);
}

/* As `DirectSource.await_rows`. Python may have read some of the packets already. A lane is
 * waited for only if it has announced every read so far. */
static bool await_packets(Get *get, Read *read, double deadline) {
    const Py_ssize_t count = PyTuple_GET_SIZE(get->lanes);
    bool is_announced[count + 1];
    if (!MAY_STOP(get->rank, reading, "await_rows") || !(read->rows = PyList_New(count))) return false;
    for (Py_ssize_t k = 0; k < count; k++) {
        Wire *lane = lane_at(get, k);
        OWNED *packets = PyObject_GetAttr(lane->route, names.packets), *next = PyObject_GetAttr(lane->route, names.next);
        if (!packets || !next) return false;
        PyList_SET_ITEM(read->rows, k, Py_XNewRef(PyDict_GetItem(packets, read->time)));
        is_announced[k] = next != Py_None && PyLong_AsLongLong(next) == get->time;
        lane->may_have_more = true;
    }
    for (Wire *awaited[count + 1];;) {
        size_t lacking = 0;
        for (Py_ssize_t k = 0; k < count; k++) {
            if (PyList_GET_ITEM(read->rows, k)) continue;
            Wire *lane = lane_at(get, k);
            const Found found = look_for(get->rank, lane, lane->packet, get->time, AND_A_BODY);
            if (found == WHOLE) PyList_SET_ITEM(read->rows, k, sound_body(lane));
            if (found == NOT_YET && is_announced[k]) awaited[lacking++] = lane;
            else if (!PyList_GET_ITEM(read->rows, k)) return false;
        }
        if (!lacking) return true;
        if (!land_all(get->rank, deadline) || !await_wires(get->rank, awaited, lacking, POLLIN, deadline)) return false;
    }
}

/* Once the read is noted. Each lane that has brought its packet is then counted on for the next. */
static bool use_packets(Get *get, Read *read) {
    OWNED *next = PyLong_FromLongLong(get->time);
    for (Py_ssize_t k = 0; next && k < PyTuple_GET_SIZE(get->lanes); k++) {
        Wire *lane = lane_at(get, k);
        if (!lane->buffer || PyArray_BASE((PyArrayObject *)PyList_GET_ITEM(read->rows, k)) != (PyObject *)lane->buffer) continue;
        if (PyObject_SetAttr(lane->route, names.next, next)) return false;
        use_frame(lane);
    }
    return next != NULL;
}

typedef struct { const char *start, *end; } Extent;

static int by_start(const void *one, const void *other) {
    const char *a = ((Extent *)one)->start, *b = ((Extent *)other)->start;
    return (a > b) - (a < b);
}

/* A form is a shape and a dtype. */
static bool has_form(PyArrayObject *array, PyObject *form) {
    PyObject *shape = PyTuple_GET_ITEM(form, 0);
    if (!PyArray_ISCARRAY(array) || PyArray_NDIM(array) != PyTuple_GET_SIZE(shape)) return false;
    for (int axis = 0; axis < PyArray_NDIM(array); axis++)
        if (PyArray_DIM(array, axis) != PyLong_AsSsize_t(PyTuple_GET_ITEM(shape, axis))) return false;
    return PyArray_TYPE(array) == ((PyArray_Descr *)PyTuple_GET_ITEM(form, 1))->type_num;
}

/* A copy of `out`, if the kernel can write its arrays: they are plain, contiguous, of their fields' forms, and apart.
 * `OutArrays` judges any others. */
static PyObject *fit_arrays(Get *get, PyObject *out) {
    const Py_ssize_t count = PyDict_CheckExact(out) ? PyDict_GET_SIZE(out) : 0;
    if (!count || count > PyDict_GET_SIZE(get->forms)) return NULL;
    Extent extents[count];
    PyObject *name, *given;
    for (Py_ssize_t place = 0, k = 0; PyDict_Next(out, &place, &name, &given); k++) {
        PyObject *form = PyUnicode_CheckExact(name) ? PyDict_GetItem(get->forms, name) : NULL;
        PyArrayObject *array = (PyArrayObject *)given;
        if (!form || !PyArray_CheckExact(given) || !has_form(array, form)) return NULL;
        extents[k] = (Extent){PyArray_BYTES(array), PyArray_BYTES(array) + PyArray_NBYTES(array)};
    }
    qsort(extents, count, sizeof *extents, by_start);
    for (Py_ssize_t k = 1; k < count; k++)
        if (extents[k].start < extents[k - 1].end) return NULL;
    return PyDict_Copy(out);
}

/* As `FramePool.take`, which is called only if no spare buffer is as good as new. */
static PyObject *take_buffer(Get *get) {
    OWNED *spares = PyObject_GetAttr(get->pool, names._spares);
    for (Py_ssize_t k = 0; spares && k < PyList_GET_SIZE(spares); k++) {
        PyObject *buffer = PyList_GET_ITEM(spares, k);
        OWNED *fields = PyObject_GetAttr(buffer, names.fields), *made = PyObject_GetAttr(buffer, names.made);
        OWNED *found = fields && made ? CALL(get->fingerprint, fields) : NULL;
        if (!found) return NULL;
        if (PyObject_IsTrue(found) && PyObject_RichCompareBool(found, made, Py_EQ)) return Py_NewRef(buffer);
    }
    return spares ? CALL_METHOD(get, take_buffer) : NULL;
}

static PyObject *planes_in(Get *get, PyObject *fields, PyObject *into) {
    PyObject *memory = PyList_New(PyTuple_GET_SIZE(get->planes));
    for (Py_ssize_t k = 0; memory && k < PyTuple_GET_SIZE(get->planes); k++) {
        PyObject *name = PyTuple_GET_ITEM(get->planes, k), *array = PyDict_GetItem(into, name);
        PyList_SET_ITEM(memory, k, Py_NewRef(array ? array : PyDict_GetItem(fields, name)));
    }
    return memory;
}

/* As `FrameAssembler.frame`, which is called for an input that is not one group of weighted sums. */
static PyObject *build_frame(Get *get, Read *read) {
    if (get->program == Py_None) {
        OWNED *frame = CALL_METHOD(get, build, read->time, read->rows, read->into ? read->into : Py_None);
        return frame == Py_None ? NULL : Py_XNewRef(frame);
    }
    OWNED *buffer = take_buffer(get);
    OWNED *fields = buffer ? PyObject_GetAttr(buffer, names.fields) : NULL;
    OWNED *flags = fields ? PyObject_GetAttr(buffer, names.flags) : NULL;
    OWNED *memory = !flags ? NULL : read->into ? planes_in(get, fields, read->into) : PyObject_GetAttr(buffer, names.memory);
    if (!memory) return NULL;
    OWNED *masks = CALL(get->finish, get->program, read->rows, memory, flags, get->conversion);
    if (!masks) {
        if (PyErr_ExceptionMatches(PyExc_ValueError)) PyErr_Clear(); /* If the rows were sound, Python raises it again. */
        return NULL;
    }
    const Number time = PyLong_AsLongLong(read->time);
    OWNED *state = PyDict_Copy(get->frame_state), *window = Py_BuildValue("LL", time + get->window_first, time + get->window_last);
    if (!state || !window || PyDict_SetItem(state, names.time, read->time) || PyDict_SetItem(state, names.window, window) ||
        PyDict_SetItem(state, names._fields, fields))
        return NULL;
    if (masks != Py_None) {
        OWNED *fraction = CALL(get->fraction_of, masks);
        if (!fraction || PyDict_SetItem(state, names._fraction, fraction)) return NULL;
    }
    OWNED *frame = ((PyTypeObject *)get->frame_type)->tp_alloc((PyTypeObject *)get->frame_type, 0);
    return frame && !PyObject_GenericSetDict(frame, state, NULL) ? Py_NewRef(frame) : NULL;
}

/* Gives a frame that was built in the model's arrays values of its own, since the model may keep it. */
static bool copy_back(Read *read) {
    OWNED *fields = PyObject_GetAttr(read->frame, names._fields);
    PyObject *name, *array;
    for (Py_ssize_t place = 0; fields && PyDict_Next(read->into, &place, &name, &array);)
        if (PyArray_CopyInto((PyArrayObject *)PyDict_GetItem(fields, name), (PyArrayObject *)array)) return false;
    return fields != NULL;
}

/* Asks near to secure the read, whose rows have come. `broker/replication/arrivals.py` is the other end. */
static bool ask_for_disks(Get *get) {
    Rank *rank = get->rank;
    if (!MAY_STOP(rank, reading, "arrived")) return false;
    store_word(word_at(rank, get->arrived_word), get->time + 1);
    return get->time + 1 < load_word(word_at(rank, get->arrival_alarm_word)) || say(rank, rank->near, get->noted, &get->time);
}

/* It sees no socket meanwhile, so a long wait is left to Python. */
static bool await_disks(Get *get) {
    Rank *rank = get->rank;
    const int64_t *word = word_at(rank, get->secured_word);
    for (const double deadline = now(rank) + DISK_PATIENCE;;) {
        const int64_t secured = load_word(word);
        if (secured > get->time) return true;
        const double left = deadline - now(rank);
        if (!is_open(get) || left <= 0 || !sleep_on(rank, get->own_words, rank->words, word, secured, left)) return false;
    }
}

/* It always looks at the other sockets too, which may have bad news. */
static bool await_confirmation(Get *get, Read *read, double deadline) {
    Rank *rank = get->rank;
    bool has_looked = false;
    while (read->is_expected ? rank->answered < get->expected_by : rank->asked)
        if (!(has_looked = await_holders(rank, deadline))) return false;
    return has_looked || is_calm(rank);
}

/* Steps 3 to 5, up to the note. Until that, whatever goes wrong leaves the read unread and `out` unchanged. */
static bool fetch(Get *get, Read *read, PyObject *out, PyObject *keep) {
    Rank *rank = get->rank;
    const double deadline = get->began + get->patience;

    /* 3. Ask far to confirm the rank's life, unless it expects this read. Meanwhile wait for the rows. */
    read->is_expected = get->expected == get->time && get->began < get->expected_until;
    if (!read->is_expected && !say(rank, rank->far, get->confirm, (Number[]){get->time, rank->asked = ++rank->ticket})) return false;
    const bool have_come = get->board == Py_None ? await_packets(get, read, deadline) : await_bundles(get, read, deadline);
    rank->times->waited += Py_MAX(now(rank) - get->began, 0);
    if (!have_come || (get->awaits_disks && !ask_for_disks(get))) return false;

    /* 4. Build the frame. If that is to be done in `out`, only pin its rows. */
    if (read->into) store_word(word_at(rank, rank->pinned_word), get->time + 1);
    else if (!(read->frame = build_frame(get, read)) || !rank->is_granted) return false;
    if (!MAY_STOP(rank, reading, "is_intact")) return false;
    __atomic_thread_fence(__ATOMIC_ACQUIRE);
    if (read->tag_at && load_word(read->tag_at) != read->tag) return false;
    if (!MAY_STOP(rank, reading, "word") || !is_open(get)) return false;

    /* 5. Wait for any disks and for far's confirmation, and let the model's own code refuse the frame. */
    const double built = now(rank);
    const bool is_secured = !get->awaits_disks || await_disks(get);
    const bool is_confirmed = is_secured && await_confirmation(get, read, deadline);
    rank->times->waited += Py_MAX(now(rank) - built, 0);
    if (!is_confirmed) return false;
    if (!read->into && (out != Py_None || keep != get->unchanged)) {
        OWNED *checked = CALL_METHOD(get, check, read->frame, out, keep);
        if (!checked) return false;
        Py_SETREF(read->frame, Py_NewRef(PyTuple_GET_ITEM(checked, 0)));
        read->arrays = Py_NewRef(PyTuple_GET_ITEM(checked, 1));
    }
    return run_handlers(rank) && MAY_STOP(rank, reading, "swap");
}

/* The rest of step 5. The note makes the read certain, so from here on it must return or be taken back. */
static bool note(Get *get, Read *read, PyObject *deliver) {
    Rank *rank = get->rank;
    const Number time = get->time;
    if (!swap_word(word_at(rank, get->note_word), time, time + get->every)) return false;
    get->unreturned = time, get->time += get->every;
    if (!use_packets(get, read) || !MAY_STOP(rank, reading, "Noted")) return false;
    if (!say(rank, rank->far, get->noted, &time) && PyErr_Occurred()) return false;
    if (!read->into) return true;
    if (!MAY_STOP(rank, building, "frame in place") || !(read->frame = build_frame(get, read)) || !MAY_STOP(rank, reading, "pin")) return false;
    if (load_word(word_at(rank, rank->pinned_word)) < 0) return false; /* Near has given this rank up, and spared nothing. */
    return deliver != get->unchanged || copy_back(read);
}

/* Fills any arrays that the kernel has not, and delivers. No handler can break a built-in function off. */
static bool hand_over(Get *get, Read *read, PyObject *deliver) {
    PyObject *arrays = read->arrays ? read->arrays : Py_None;
    if (arrays == Py_None && deliver == get->unchanged) return true;
    if (arrays == Py_None && PyCFunction_Check(deliver)) return succeeded(CALL(deliver, read->frame));
    return succeeded(CALL_METHOD(get, fill, read->frame, arrays, deliver));
}

static PyObject *make_get(Get *get, PyObject *time, PyObject *out, PyObject *keep, PyObject *deliver) {
    Rank *rank = get->rank;
    __attribute__((cleanup(end_read))) Read read = {time};
    if (!is_open(get)) return NULL;
    if (out != Py_None && keep == get->unchanged && get->builds_in_place) read.into = fit_arrays(get, out);
    if (PyErr_Occurred()) return NULL;
    get->is_used = true, get->awaited = get->time, get->began = now(rank);

    const bool is_noted = fetch(get, &read, out, keep) && note(get, &read, deliver);
    if (read.into) store_word(word_at(rank, rank->pinned_word), 0);
    if (!is_noted) count_time(rank->times, get->began, Py_MAX(now(rank), get->began));
    if (!is_noted || !rank->is_granted) return NULL;
    if (!hand_over(get, &read, deliver) || !rank->is_granted || !MAY_STOP(rank, reading, "alarm")) return NULL;
    if (get->time >= load_word(word_at(rank, get->alarm_word)) && !say(rank, rank->near, get->noted, &get->unreturned) && PyErr_Occurred())
        return NULL;
    if (!account(rank, get, get->began, time) || !run_handlers(rank) || !MAY_STOP(rank, reading, "receipt")) return NULL;

    /* 6. Python runs no handler between a subscript and the return after it, so this get is sure to return. */
    store_word(word_at(rank, get->receipt_word), get->time);
    get->unreturned = -1, rank->times->native_gets++;
    return Py_NewRef(read.frame);
}

/* plan[time, out, keep, deliver] gives the frame, or None if the read is unread. */
static PyObject *native_get(Get *get, PyObject *call) {
    if (!PyTuple_CheckExact(call) || PyTuple_GET_SIZE(call) != 4) return PyErr_Format(PyExc_TypeError, "a get has four arguments");
    PyObject **arguments = PySequence_Fast_ITEMS(call);
    if (!begin_turn(get->rank, arguments[0], &get->time)) return PyErr_Occurred() ? NULL : Py_NewRef(Py_None);
    PyObject *frame = make_get(get, arguments[0], arguments[1], arguments[2], arguments[3]);
    get->rank->needs_python |= !frame;
    return end_turn(get->rank, frame);
}
