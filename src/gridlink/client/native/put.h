/* The steps of a usual put, which flight.h takes in turn. `Output.begin` is the same in Python. */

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
    PyObject *request_credit, *credit, *receipt, *kept, *packets;
    Number current, ticket, asked, size, least_kept;
    char digest[DIGEST];
    double patience, patience_for_credit, began, sent;
    char is_used, is_stored, is_cut_off;
} Put;

static size_t count_rows(const Put *put) { return PyBytes_GET_SIZE(put->rows) / sizeof(Rows); }
static size_t first_lane(const Put *put) { return count_rows(put) - PyTuple_GET_SIZE(put->lanes); }
static const Rows *rows_at(const Put *put, size_t k) { return (Rows *)PyBytes_AS_STRING(put->rows) + k; }
static bool is_due(const Put *put, size_t k) { return !((put->current + rows_at(put, k)->lag) % rows_at(put, k)->every); }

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

/* Where and how the put's pass makes these rows. As in `Sender.orders`, a long packet has the next place in its ring. */
static PyObject *order_for(Put *put, PyObject *slot, size_t k) {
    Wire *lane = k < first_lane(put) ? NULL : lane_of(put, k);
    if (!lane || !lane->ring) return PyList_GET_ITEM(PyTuple_GET_ITEM(slot, ORDERS), k);
    Py_XSETREF(lane->place, PyIter_Next(lane->ring));
    PyObject *order = PyTuple_GET_ITEM(lane->place, 0);
    Py_SETREF(lane->buffer, (PyArrayObject *)Py_NewRef(PyTuple_GET_ITEM(order, 0)));
    return order;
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
        if (are_made(put, k) && PyList_Append(orders, order_for(put, slot, k))) return NULL;
    PyObject **form = PySequence_Fast_ITEMS(put->form);
    OWNED *written = CALL(put->write, put->program, fields, PyTuple_GET_ITEM(slot, PIECE), orders, form[0], form[1], form[2], form[3]);
    return written && PyTuple_Check(written) ? Py_NewRef(written) : NULL;
}

static size_t size_at(const Put *put, size_t made) { return PyLong_AsSize_t(PyList_GET_ITEM(put->sizes, made)); }

/* The fields that vary are time, slot, size, digest, rows and ticket. */
static char *add_put(char *at, const Put *put, Number slot, size_t size, const char *digest) {
    size_t due = 0;
    for (size_t k = 0; k < first_lane(put); k++) due += is_due(put, k);
    at = add_number(add_part(at, put->put, 0), put->current);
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

/* Makes the frame for the far holder, and writes the put's record after its extent. From here on it is in flight. */
static bool keep_piece(Put *put, PyObject *slot, PyObject *receipt) {
    const size_t size = put->size;
    Rank *rank = put->rank;
    PyObject *piece = PyTuple_GET_ITEM(slot, PIECE);
    PyArrayObject *record = (PyArrayObject *)PyTuple_GET_ITEM(slot, RECORD);
    const Py_ssize_t last = PyList_GET_SIZE(put->spares) - 1;
    const Number at = PyLong_AsLongLong(PyList_GET_ITEM(put->spares, last));
    char frame[sizeof(Header) + room_for(put->put) + DIGEST + 4 * LONGEST_NUMBER * first_lane(put)];
    char *text = frame + sizeof(Header), *end = add_put(text, put, at, size, put->digest);
    if (end - text > PyArray_DIM(record, 0)) return false;
    OWNED *head = head_of(frame, end, size, put->digest);
    OWNED *body = (Number)size >= put->least_in_file ? Py_BuildValue("LLLO", put->descriptor, at, at + size, put->file)
                                                     : view_of(piece, PyArray_BYTES((PyArrayObject *)piece), size);
    OWNED *kept = head && body ? PyTuple_Pack(2, head, body) : NULL;
    if (!kept || PyList_Append(rank->flying, (PyObject *)put)) return false;
    memcpy(PyArray_BYTES(record), text, put->record_size = end - text);
    Py_SETREF(put->kept, Py_NewRef(kept));
    Py_SETREF(put->receipt, Py_NewRef(receipt));
    put->is_used = true, put->is_stored = false, put->unreturned = put->current, put->slot = at, put->ticket = ++rank->ticket;
    put->time += put->period, put->sent = now(rank), rank->taken++;
    return !PyList_SetSlice(put->spares, last, last + 1, NULL);
}

static PyObject *body_of_packet(Wire *lane, size_t size) {
    if (!lane->ring || lane->file_descriptor < 0) return view_of((PyObject *)lane->buffer, PyArray_BYTES(lane->buffer), size);
    PyObject *source = PyTuple_GET_ITEM(lane->place, 1);
    const Number at = PyLong_AsLongLong(PyTuple_GET_ITEM(source, 1));
    return Py_BuildValue("LLLO", lane->file_descriptor, at, at + size, PyTuple_GET_ITEM(source, 0));
}

/* A list of the wire, the head and the body of each packet that is due. */
static PyObject *pack(Put *put, PyObject *piece) {
    OWNED *packets = PyList_New(0);
    for (size_t k = 0, made = 0; packets && k < count_rows(put); made += are_made(put, k++)) {
        if (k < first_lane(put) || !is_due(put, k)) continue;
        Wire *lane = lane_of(put, k);
        PyArrayObject *rows = lane->buffer;
        const size_t size = rows ? size_at(put, made) : (size_t)put->size;
        char frame[sizeof(Header) + room_for(lane->packet)], digest[DIGEST] = {0};
        if (rows) spell(hash_of(PyArray_BYTES(rows), size), digest);
        char *end = add_message(frame + sizeof(Header), lane->packet, &(Number){put->current + rows_at(put, k)->lag});
        OWNED *head = head_of(frame, end, size, rows ? digest : put->digest);
        OWNED *body = rows ? body_of_packet(lane, size) : Py_NewRef(piece);
        OWNED *packet = head && body ? PyTuple_Pack(3, lane, head, body) : NULL;
        if (!packet || PyList_Append(packets, packet)) return NULL;
    }
    return Py_XNewRef(packets);
}

/* As `Session._stored`. The fields that vary are time, slot, size, digest and ticket. */
static bool ask_near_to_write(Put *put) {
    Rank *rank = put->rank;
    Wire *line = rank->write_line;
    char frame[sizeof(Header) + room_for(put->write_put) + DIGEST], *at = frame + sizeof(Header);
    const Number numbers[] = {put->current, put->slot, put->size};
    for (int k = 0; k < 3; k++) at = add_number(add_part(at, put->write_put, k), numbers[k]);
    at = mempcpy(mempcpy(add_part(at, put->write_put, 3), "\xc4\x10", 2), put->digest, DIGEST);
    at = add_part(add_number(add_part(at, put->write_put, 4), put->ticket), put->write_put, 5);
    OWNED *head = head_of(frame, at, 0, NULL);
    put->is_stored = head && queue(line, head, NULL);
    put->is_cut_off = !put->is_stored;
    return put->is_stored && flush(line);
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
    put->is_cut_off = false, put->slot = -1;
    return MAY_STOP(rank, committing, "packets");
}

static bool send_packets(Rank *rank, PyObject *packets) {
    for (Py_ssize_t k = 0; k < PyList_GET_SIZE(packets) && !PyErr_Occurred(); k++) {
        PyObject **packet = PySequence_Fast_ITEMS(PyList_GET_ITEM(packets, k));
        rank->needs_python |= !(queue((Wire *)packet[0], packet[1], packet[2]) && flush((Wire *)packet[0]));
    }
    return !rank->needs_python;
}
