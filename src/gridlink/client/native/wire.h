/* A connection that Python has lent to the plans.
 *
 * Whatever it has not sent stays in the channel's own list. Whatever it has read and not expected stays
 * in its buffer, from which Python takes it when it revokes the plans. So a call may decline anywhere.
 */

enum { LONGEST_NUMBER = 9, BRIEF = 256 << 10 };

struct Wire {
    PyObject_HEAD
    PyObject *unsent, *flush, *cipher, *packet, *route, *ring, *place;
    PyArrayObject *buffer;
    Number descriptor, file_descriptor;
    char is_stuck;
    bool is_broken, may_have_more;
    size_t start, end; /* of the bytes in its buffer that are yet to be used */
    size_t head, body; /* the sizes of the last whole frame's parts */
};

/* A template is a tuple of a message's bytes, before, between and after the fields that vary. */
static char *add_part(char *at, PyObject *template, int part) {
    PyObject *bytes = PyTuple_GET_ITEM(template, part);
    return mempcpy(at, PyBytes_AS_STRING(bytes), PyBytes_GET_SIZE(bytes));
}

/* Room for the message, if all that varies is numbers. */
static size_t room_for(PyObject *template) {
    size_t room = 0;
    for (Py_ssize_t k = 0; k < PyTuple_GET_SIZE(template); k++)
        room += PyBytes_GET_SIZE(PyTuple_GET_ITEM(template, k)) + LONGEST_NUMBER;
    return room;
}

/* In MessagePack's shortest form, as msgspec writes it. */
static char *add_number(char *at, uint64_t number) {
    const int form = number >> 32 ? 3 : number >> 16 ? 2 : number >> 8 ? 1 : 0;
    if (number >= 0x80) *at++ = 0xcc + form;
    for (int byte = 1 << form; byte--;) *at++ = number >> 8 * byte;
    return at;
}

static char *add_message(char *at, PyObject *template, const Number *numbers) {
    at = add_part(at, template, 0);
    for (Py_ssize_t k = 1; k < PyTuple_GET_SIZE(template); k++) at = add_part(add_number(at, numbers[k - 1]), template, k);
    return at;
}

/* The head of a frame whose message lies at `frame + sizeof(Header)`, and ends at `end`. */
static PyObject *head_of(char *frame, const char *end, size_t size, const char *digest) {
    Header header = {htole32(end - frame - sizeof header), htole64(size)};
    if (digest) memcpy(header.digest, digest, DIGEST);
    memcpy(frame, &header, sizeof header);
    return PyBytes_FromStringAndSize(frame, end - frame);
}

static Hash hash_of(const char *bytes, size_t size) {
    PyThreadState *state = size > BRIEF ? PyEval_SaveThread() : NULL;
    const Hash hash = xxh3.whole(bytes, size);
    if (state) PyEval_RestoreThread(state);
    return hash;
}

/* False if the socket is full or broken. Python flushes the rest, and meets any error again. */
static bool flush(Wire *wire) {
    wire->is_stuck = !gave_true(PyObject_CallNoArgs(wire->flush));
    wire->is_broken = wire->is_stuck && PyErr_Occurred();
    if (wire->is_broken && PyErr_ExceptionMatches(PyExc_OSError)) PyErr_Clear();
    return !wire->is_stuck;
}

/* Adds a whole frame to what is unsent, or nothing. */
static bool queue(Wire *wire, PyObject *head, PyObject *body) {
    OWNED *parts = PyTuple_Pack(body ? 2 : 1, head, body);
    return parts && !PyList_SetSlice(wire->unsent, PY_SSIZE_T_MAX, PY_SSIZE_T_MAX, parts);
}

/* Sends a message that has no body. Behind a piece in flight it may only be queued. */
static bool say(Rank *rank, Wire *wire, PyObject *template, const Number *numbers) {
    char frame[sizeof(Header) + room_for(template)];
    OWNED *head = head_of(frame, add_message(frame + sizeof(Header), template, numbers), 0, NULL);
    const bool may_queue = wire == rank->far && PyList_GET_SIZE(rank->flying);
    const bool said = head && queue(wire, head, NULL) && (flush(wire) || (may_queue && !wire->is_broken));
    return rank->needs_python |= !said, said;
}

/* Whether the other end of a local socket is known not to have closed. */
static bool is_connected(Rank *rank, Wire *wire) {
    if (is_simulated(rank)) return gave_true(PyObject_CallMethod(rank->system, "is_connected", "O", wire));
    return !poll(&(struct pollfd){wire->descriptor, POLLRDHUP}, 1, 0);
}

static bool await_simulated(Rank *rank, Wire **wires, size_t count, short events, double seconds) {
    OWNED *awaited = PyList_New(count);
    for (size_t k = 0; awaited && k < count; k++) {
        PyList_SET_ITEM(awaited, k, Py_NewRef(wires[k]));
        wires[k]->may_have_more = true;
    }
    return awaited && gave_true(PyObject_CallMethod(rank->system, "wait", "OOOd", awaited, rank->others,
                                                    events == POLLOUT ? Py_True : Py_False, seconds));
}

/* Sleeps until one of the wires is ready. It declines at the deadline, and at any news from elsewhere. */
static bool await_wires(Rank *rank, Wire **wires, size_t count, short events, double deadline) {
    for (int ready = -1; ready < 0;) {
        if (!run_handlers(rank)) return false;
        const double seconds = Py_MAX(deadline - now(rank), 0);
        if (is_simulated(rank)) return await_simulated(rank, wires, count, events, seconds);
        const size_t all = count + PyTuple_GET_SIZE(rank->others);
        struct pollfd sockets[all];
        for (size_t k = 0; k < all; k++)
            sockets[k] = k < count ? (struct pollfd){wires[k]->descriptor, events}
                                   : (struct pollfd){PyLong_AsLong(PyTuple_GET_ITEM(rank->others, k - count)), POLLIN};
        Py_BEGIN_ALLOW_THREADS
        ready = poll(sockets, all, ceil(1e3 * seconds));
        Py_END_ALLOW_THREADS
        if (!ready || (ready < 0 && errno != EINTR)) return false;
        for (size_t k = 0; ready > 0 && k < all; k++)
            if (k < count) wires[k]->may_have_more = sockets[k].revents;
            else if (sockets[k].revents && sockets[k].fd != sockets[0].fd) return false; /* It may be near that is awaited. */
    }
    return true;
}

/* As `recv`. */
static ssize_t receive(Rank *rank, Wire *wire, char *memory, size_t room) {
    if (is_simulated(rank)) {
        OWNED *bytes = PyObject_CallMethod(rank->system, "receive", "On", wire, (Py_ssize_t)room);
        if (!bytes || bytes == Py_None) return errno = bytes ? EAGAIN : EIO, -1;
        return memcpy(memory, PyBytes_AS_STRING(bytes), PyBytes_GET_SIZE(bytes)), PyBytes_GET_SIZE(bytes);
    }
    Cipher *cipher = wire->cipher == Py_None ? NULL : (Cipher *)wire->cipher;
    PyThreadState *state = room > BRIEF ? PyEval_SaveThread() : NULL;
    ssize_t count = cipher ? cipher->receive(cipher, memory, room, true) : recv(wire->descriptor, memory, room, MSG_DONTWAIT);
    if (state) PyEval_RestoreThread(state);
    wire->may_have_more = count == (ssize_t)room || (cipher && count > 0);
    return count;
}

/* Moves the unused bytes, so that a frame of this size fits, and its body is aligned. */
static bool make_room(Wire *wire, size_t head, size_t size) {
    const size_t start = -head % 8, held = wire->end - wire->start;
    npy_intp needed = start + Py_MAX(size, held);
    PyArrayObject *old = wire->buffer;
    const bool fits = old && PyArray_DIM(old, 0) >= needed;
    if (fits && start == wire->start) return true;
    PyObject *new = fits ? Py_NewRef(old) : PyArray_SimpleNew(1, &needed, NPY_UINT8);
    if (!new) return false;
    if (held) memmove(PyArray_BYTES((PyArrayObject *)new) + start, PyArray_BYTES(old) + wire->start, held);
    wire->buffer = (PyArrayObject *)new, wire->start = start, wire->end = start + held;
    return Py_XDECREF(old), true;
}

typedef enum { OTHER, NOT_YET, WHOLE } Found;

/* What follows the expected bytes in their frame. */
typedef enum { BARE, AND_A_BODY, AND_A_NUMBER } Rest;

/* Reads on, without waiting, while the next frame may be the message with this number. It asks for as much
 * as the last frame had, so one `recv` is usually enough. */
static Found look_for(Rank *rank, Wire *wire, PyObject *template, Number number, Rest rest) {
    char text[room_for(template)];
    const size_t length = add_message(text, template, &number) - text, leeway = rest == AND_A_NUMBER ? LONGEST_NUMBER : 0;
    size_t head = sizeof(Header) + length;
    if (!make_room(wire, head, head + wire->body)) return OTHER;
    for (;;) {
        const char *frame = PyArray_BYTES(wire->buffer) + wire->start;
        const size_t held = wire->end - wire->start;
        if (held >= sizeof(Header)) {
            const Header *header = (const Header *)frame;
            const size_t size = le64toh(header->size);
            if (le32toh(header->length) - length > leeway || !size == (rest == AND_A_BODY) || size > MAX_BODY) return OTHER;
            head = sizeof(Header) + le32toh(header->length);
            if (held >= head && memcmp(frame + sizeof(Header), text, length)) return OTHER;
            wire->head = head, wire->body = size;
            if (held >= head + size) return WHOLE;
            if (!make_room(wire, head, head + size)) return OTHER;
        }
        if (!wire->may_have_more) return NOT_YET;
        const ssize_t count = receive(rank, wire, PyArray_BYTES(wire->buffer) + wire->end, head + wire->body - held);
        if (count <= 0) return count && errno == EAGAIN ? NOT_YET : OTHER;
        wire->end += count;
    }
}

static void use_frame(Wire *wire) { wire->start += wire->head + wire->body; }

static bool holds_nothing(Rank *rank, Wire *wire) {
    if (!make_room(wire, 0, 1)) return false;
    const ssize_t count = receive(rank, wire, PyArray_BYTES(wire->buffer) + wire->end, 1);
    return wire->end += Py_MAX(count, 0), count < 0 && errno == EAGAIN;
}

/* Whether nothing has come from near or elsewhere, or from `far` if that is given. A cipher may hold bytes that `poll` cannot see. */
static bool has_no_news(Rank *rank, Wire *far) {
    if (far && far->start != far->end) return false;
    if (is_simulated(rank)) return gave_true(PyObject_CallMethod(rank->system, "has_no_news", "OO", far ? (PyObject *)far : Py_None, rank->others));
    const size_t others = PyTuple_GET_SIZE(rank->others);
    struct pollfd sockets[others + 1];
    for (size_t k = 0; k < others; k++) sockets[k] = (struct pollfd){PyLong_AsLong(PyTuple_GET_ITEM(rank->others, k)), POLLIN};
    sockets[others] = (struct pollfd){far ? far->descriptor : -1, POLLIN};
    return !poll(sockets, others + 1, 0) && (!far || far->cipher == Py_None || !far->may_have_more || holds_nothing(rank, far));
}

static PyObject *take_unused(Wire *wire, PyObject *unused) {
    if (wire->start == wire->end) return PyBytes_FromStringAndSize("", 0);
    PyObject *bytes = PyBytes_FromStringAndSize(PyArray_BYTES(wire->buffer) + wire->start, wire->end - wire->start);
    if (bytes) wire->end = wire->start;
    return bytes;
}
