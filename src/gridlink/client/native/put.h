/* A usual put: steps 2, 3 and 5 of docs/architecture.md. `Output.begin` is the same in Python. */

/* Rows that a put makes when they are due: first those for the near holder, and then each lane's. */
typedef struct { int64_t every, lag, plan, at; } Rows;

/* The parts of a slot that `PutPlan.prepare` has made. */
enum { PIECE, RECORD, ORDERS };

typedef struct {
    PyObject_HEAD
    Rank *rank;
    PyObject *names, *write, *program, *form, *rows, *lanes, *spares, *prepared, *file;
    PyObject *put, *stored, *write_put, *doorbell, *sizes;
    Number time, period, until, held_from, credit_word, extent, descriptor, least_in_file, least_judged;
    Number unreturned, slot, record_size;
    double patience, began;
    char is_used, is_stored, is_cut_off;
} Put;

static size_t count_rows(const Put *put) { return PyBytes_GET_SIZE(put->rows) / sizeof(Rows); }
static size_t first_lane(const Put *put) { return count_rows(put) - PyTuple_GET_SIZE(put->lanes); }
static const Rows *rows_at(const Put *put, size_t k) { return (Rows *)PyBytes_AS_STRING(put->rows) + k; }
static bool is_due(const Put *put, size_t k) { return !((put->time + rows_at(put, k)->lag) % rows_at(put, k)->every); }

static Wire *lane_of(const Put *put, size_t k) { return (Wire *)PyTuple_GET_ITEM(put->lanes, k - first_lane(put)); }

/* Whether the put's pass makes these rows. Those of a lane with no buffer are the piece itself. */
static bool are_made(const Put *put, size_t k) { return is_due(put, k) && (k < first_lane(put) || lane_of(put, k)->buffer); }

static PyObject *last_spare(const Put *put) {
    const Py_ssize_t count = PyList_GET_SIZE(put->spares);
    return count ? PyDict_GetItem(put->prepared, PyList_GET_ITEM(put->spares, count - 1)) : NULL;
}

/* As `RankSegment.take_slot`, but the slot stays the last of the spares until its put is sent. */
static PyObject *find_slot(Put *put) {
    Rank *rank = put->rank;
    for (const int64_t count = load_word(word_at(rank, rank->freed_word)); rank->freed < count; rank->freed++) {
        OWNED *slot = PyLong_FromLongLong(*word_at(rank, rank->freed_ring + rank->freed % rank->slots));
        PyObject *home = slot ? PyDict_GetItem(rank->homes, slot) : NULL;
        if (!home || PyList_Append(home, slot)) return NULL;
    }
    if (rank->taken - rank->freed >= rank->slots) return NULL;
    if (!last_spare(put) && !(succeeded(CALL_METHOD(put, prepare)) && rank->is_granted)) return NULL;
    return last_spare(put);
}

/* Gives the piece's size and digest, and the sizes of the rows. It declines fields that are not as they should be. */
static PyObject *write_piece(Put *put, PyObject *given, PyObject *slot) {
    const Py_ssize_t count = PyTuple_GET_SIZE(put->names);
    OWNED *fields = PyList_New(count), *orders = PyList_New(0);
    if (!fields || !orders) return NULL;
    for (Py_ssize_t k = 0; k < count; k++) {
        PyObject *field = PyDict_GetItemWithError(given, PyTuple_GET_ITEM(put->names, k));
        if (!field) return NULL;
        PyList_SET_ITEM(fields, k, Py_NewRef(field));
    }
    for (size_t k = 0; k < count_rows(put); k++)
        if (are_made(put, k) && PyList_Append(orders, PyList_GET_ITEM(PyTuple_GET_ITEM(slot, ORDERS), k))) return NULL;
    PyObject **form = PySequence_Fast_ITEMS(put->form);
    OWNED *written = CALL(put->write, put->program, fields, PyTuple_GET_ITEM(slot, PIECE), orders, form[0], form[1], form[2], form[3]);
    return written && PyTuple_Check(written) ? Py_NewRef(written) : NULL;
}

static size_t size_at(const Put *put, size_t made) { return PyLong_AsSize_t(PyList_GET_ITEM(put->sizes, made)); }

/* The fields that vary are time, slot, size, digest, rows and ticket. */
static char *add_put(char *at, const Put *put, Number slot, size_t size, const char *digest) {
    size_t due = 0;
    for (size_t k = 0; k < first_lane(put); k++) due += is_due(put, k);
    at = add_number(add_part(at, put->put, 0), put->time);
    at = add_number(add_part(at, put->put, 1), slot);
    at = add_number(add_part(at, put->put, 2), size);
    at = mempcpy(mempcpy(add_part(at, put->put, 3), "\xc4\x10", 2), digest, DIGEST);
    at = add_part(at, put->put, 4);
    at = due < 16 ? mempcpy(at, (char[]){0x90 + due}, 1) : mempcpy(at, (char[]){0xdc, due >> 8, due}, 3);
    for (size_t k = 0, made = 0; k < first_lane(put); k++) {
        if (!is_due(put, k)) continue;
        const Rows *rows = rows_at(put, k);
        *at++ = 0x93;
        at = add_number(add_number(add_number(at, rows->plan), rows->at), rows->at + size_at(put, made++));
    }
    return add_part(add_number(add_part(at, put->put, 5), put->rank->ticket + 1), put->put, 6);
}

/* Queues the piece for the far holder, and writes the put's record after its extent. From here on it is in flight.
 * Gives the frame's body. */
static PyObject *queue_piece(Put *put, PyObject *slot, size_t size, const char *digest) {
    Rank *rank = put->rank;
    PyObject *piece = PyTuple_GET_ITEM(slot, PIECE);
    PyArrayObject *record = (PyArrayObject *)PyTuple_GET_ITEM(slot, RECORD);
    const Py_ssize_t last = PyList_GET_SIZE(put->spares) - 1;
    const Number at = PyLong_AsLongLong(PyList_GET_ITEM(put->spares, last));
    char frame[sizeof(Header) + room_for(put->put) + DIGEST + 4 * LONGEST_NUMBER * first_lane(put)];
    char *text = frame + sizeof(Header), *end = add_put(text, put, at, size, digest);
    if (end - text > PyArray_DIM(record, 0)) return NULL;
    OWNED *head = head_of(frame, end, size, digest);
    OWNED *body = (Number)size >= put->least_in_file ? Py_BuildValue("LLLO", put->descriptor, at, at + size, put->file)
                                                     : view_of(piece, PyArray_BYTES((PyArrayObject *)piece), size);
    if (!head || !body || !queue(rank->far, head, body)) return NULL;
    memcpy(PyArray_BYTES(record), text, put->record_size = end - text);
    put->is_used = true, put->is_stored = false, put->unreturned = put->time, put->slot = at, rank->taken++, rank->ticket++;
    return PyList_SetSlice(put->spares, last, last + 1, NULL) ? NULL : Py_NewRef(body);
}

static bool send_piece(Rank *rank, double deadline) {
    while (!flush(rank->far))
        if (rank->far->is_broken || now(rank) >= deadline || !await_wires(rank, &rank->far, 1, POLLOUT, deadline)) return false;
    return true;
}

/* A list of the wire, the head and the body of each packet that is due. */
static PyObject *pack(Put *put, PyObject *piece, size_t piece_size, const char *piece_digest) {
    OWNED *packets = PyList_New(0);
    for (size_t k = 0, made = 0; packets && k < count_rows(put); made += are_made(put, k++)) {
        if (k < first_lane(put) || !is_due(put, k)) continue;
        Wire *lane = lane_of(put, k);
        PyArrayObject *rows = lane->buffer;
        const size_t size = rows ? size_at(put, made) : piece_size;
        char frame[sizeof(Header) + room_for(lane->packet)], digest[DIGEST];
        if (rows) spell(hash_of(PyArray_BYTES(rows), size), digest);
        char *end = add_message(frame + sizeof(Header), lane->packet, &(Number){put->time + rows_at(put, k)->lag});
        OWNED *head = head_of(frame, end, size, rows ? digest : piece_digest);
        OWNED *body = rows ? view_of((PyObject *)rows, PyArray_BYTES(rows), size) : Py_NewRef(piece);
        OWNED *packet = head && body ? PyTuple_Pack(3, lane, head, body) : NULL;
        if (!packet || PyList_Append(packets, packet)) return NULL;
    }
    return Py_XNewRef(packets);
}

/* As `Session._stored`. The fields that vary are time, slot, size, digest and ticket. */
static bool have_near_write(Put *put, size_t size, const char *digest, double deadline) {
    Rank *rank = put->rank;
    Wire *line = rank->write_line;
    char frame[sizeof(Header) + room_for(put->write_put) + DIGEST], *at = frame + sizeof(Header);
    const Number numbers[] = {put->time, put->slot, size};
    for (int k = 0; k < 3; k++) at = add_number(add_part(at, put->write_put, k), numbers[k]);
    at = mempcpy(mempcpy(add_part(at, put->write_put, 3), "\xc4\x10", 2), digest, DIGEST);
    at = add_part(add_number(add_part(at, put->write_put, 4), rank->ticket), put->write_put, 5);
    OWNED *head = head_of(frame, at, 0, NULL);
    put->is_stored = head && queue(line, head, NULL);
    put->is_cut_off = !put->is_stored;
    return put->is_stored && flush(line) && await_answer(rank, line, put->stored, deadline);
}

/* Near finds a commit by itself, and says which it wants rung. But a put may return only while near lives,
 * and the doorbell is what reports a closed socket. */
static bool must_ring(Rank *rank) {
    const bool is_wanted = rank->commits >= load_word(word_at(rank, rank->ring_from_word)) ||
                           rank->commits == load_word(word_at(rank, rank->awaited_word));
    return is_wanted || !is_connected(rank, rank->near);
}

/* As `RankSegment.commit`, and then the doorbell. False if near has sealed its epoch or is gone. */
static bool commit(Put *put) {
    Rank *rank = put->rank;
    const int64_t entry[] = {put->slot + put->extent, put->record_size, put->slot, rank->freed};
    put->is_cut_off = true;
    if (!MAY_STOP(rank, committing, "entry")) return false;
    memcpy(word_at(rank, rank->commit_ring + 4 * (rank->commits % rank->slots)), entry, sizeof entry);
    if (!MAY_STOP(rank, committing, "swap") || !swap_word(word_at(rank, rank->commits_word), rank->commits, rank->commits + 1)) return false;
    rank->commits++;
    if (!MAY_STOP(rank, committing, "ring") || (must_ring(rank) && !say(rank, rank->near, put->doorbell, NULL))) return false;
    put->is_cut_off = false, put->slot = -1, put->time += put->period;
    return MAY_STOP(rank, committing, "packets");
}

static bool send_packets(Rank *rank, PyObject *packets) {
    for (Py_ssize_t k = 0; k < PyList_GET_SIZE(packets) && !PyErr_Occurred(); k++) {
        PyObject **packet = PySequence_Fast_ITEMS(PyList_GET_ITEM(packets, k));
        rank->needs_python |= !(queue((Wire *)packet[0], packet[1], packet[2]) && flush((Wire *)packet[0]));
    }
    return !rank->needs_python;
}

static bool expect_reads(Rank *rank, Number until);

/* True if the put has nothing left for Python to do. */
static bool make_put(Put *put, PyObject *time, PyObject *fields) {
    Rank *rank = put->rank;
    const bool has_credit = put->time < put->held_from || put->time < load_word(word_at(rank, put->credit_word));
    if (!has_credit || put->time >= put->until || load_word(word_at(rank, rank->throttled_word))) return false;
    if (!PyDict_CheckExact(fields) || PyDict_GET_SIZE(fields) != PyTuple_GET_SIZE(put->names)) return false;
    put->began = now(rank);

    /* 2. Write the piece, its digest and its rows. */
    OWNED *slot = Py_XNewRef(find_slot(put)), *written = slot ? write_piece(put, fields, slot) : NULL;
    if (!written) return false;
    Py_XSETREF(put->sizes, Py_NewRef(PyTuple_GET_ITEM(written, 2)));

    /* 3. Send it to far, and make the packets while that answers. */
    const size_t size = PyLong_AsSize_t(PyTuple_GET_ITEM(written, 0));
    const char *digest = PyBytes_AS_STRING(PyTuple_GET_ITEM(written, 1));
    if ((Number)size >= put->least_judged && !(succeeded(CALL_METHOD(put, judge_link, PyTuple_GET_ITEM(written, 0))) && rank->is_granted))
        return false;
    OWNED *piece = expect_reads(rank, put->time + put->period) ? queue_piece(put, slot, size, digest) : NULL;
    if (!piece) return false;
    const double deadline = now(rank) + put->patience;
    OWNED *packets = send_piece(rank, deadline) ? pack(put, piece, size, digest) : NULL;
    if (!packets || !await_answer(rank, rank->far, put->stored, deadline)) return false;
    if ((PyObject *)rank->write_line != Py_None && !have_near_write(put, size, digest, deadline)) return false;

    /* 5. Commit it. A handler that raises after that leaves the put to be repeated. */
    if (!commit(put)) return false;
    rank->times->native_puts++;
    if (!send_packets(rank, packets) || !account(rank, put, put->began, time) || !run_handlers(rank)) return false;
    return put->unreturned = -1, true;
}

/* plan[time, fields] gives True if the put is saved, False if Python has helped to save it, and None if it is unsaved. */
static PyObject *native_put(Put *put, PyObject *call) {
    if (!PyTuple_CheckExact(call) || PyTuple_GET_SIZE(call) != 2) return PyErr_Format(PyExc_TypeError, "a put has a time and fields");
    Rank *rank = put->rank;
    PyObject *time = PyTuple_GET_ITEM(call, 0);
    if (!begin_turn(rank, time, &put->time)) return PyErr_Occurred() ? NULL : Py_NewRef(Py_None);
    const Number planned = put->time;
    if (make_put(put, time, PyTuple_GET_ITEM(call, 1))) return end_turn(rank, Py_NewRef(Py_True));
    rank->needs_python = true;
    const bool has_begun = put->unreturned == planned || put->time != planned;
    const bool is_saved = has_begun && !PyErr_Occurred() && gave_true(CALL_METHOD(put, finish, time));
    return end_turn(rank, is_saved ? Py_NewRef(Py_False) : NULL);
}
