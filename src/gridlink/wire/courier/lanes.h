/* Borrowed sockets: reading doorbells and bundles that have a place to land, and sending frames. */

enum { PEEK = 1024, PENDING = 1, READY = 2, STATE = 3 };

typedef struct { int64_t start, room, groups[]; } Sender;

typedef struct {
    Item item;
    PyObject *names, *senders, *ending; /* A bundle's text is its sender's name, any epoch, and the ending. */
    PyArrayObject *memory, *sizes, *lacking;
    long long offset;
    int64_t *line; /* of the board, while it may be tagged */
} Landing;

typedef struct {
    Item item;
    int socket, awaited, error;
    uint32_t events; /* for which the socket is watched */
    bool may_send;
    char doorbell[PEEK], *rest; /* of the frames that the socket has had no room for */
    size_t doorbell_size, rest_size, rest_sent, lacking, sender;
    Windows *segment; /* of a rank whose commits are followed */
    int64_t batch, told; /* Python is woken when so many commits have followed those that it was told of. */
    Header header; /* of the bundle that is being read */
    Landing *landing; /* NULL if that is no longer wanted */
} Lane;

/* False if the kernel refuses. A socket that is watched for nothing leaves the set, or a hang-up would make it spin. */
static bool watch_socket(Lane *lane, uint32_t event, bool wanted) {
    uint32_t events = wanted ? lane->events | event : lane->events & ~event;
    int change = !events ? EPOLL_CTL_DEL : lane->events ? EPOLL_CTL_MOD : EPOLL_CTL_ADD;
    if (events != lane->events && epoll_ctl(lane->item.courier->epoll, change, lane->socket, &(struct epoll_event){events, {lane}}))
        return false;
    return lane->events = events, true;
}

static int64_t *words_of(PyArrayObject *array) { return PyArray_DATA(array); }

static const Sender *sender_of(const Lane *lane) {
    return (Sender *)PyBytes_AS_STRING(PyTuple_GET_ITEM(lane->landing->senders, lane->sender));
}

typedef struct { const uint8_t *at, *end; } Text;

static bool skip(Text *text, PyObject *bytes) {
    Py_ssize_t size = PyBytes_GET_SIZE(bytes);
    return text->end - text->at >= size && !memcmp(text->at, PyBytes_AS_STRING(bytes), size) && (text->at += size);
}

/* One of MessagePack's unsigned integers. Anything else is negative. */
static int64_t number_in(Text *text) {
    int kind = text->at < text->end ? *text->at++ : 0xff, size = 1 << (kind & 3);
    if (kind < 0x80) return kind;
    if ((kind & ~3) != 0xcc || text->end - text->at < size) return -1;
    uint64_t number = 0;
    while (size--) number = number << 8 | *text->at++;
    return number;
}

/* A place is given once. While its bundle is on the way, its size is -1. */
static bool find_place(Lane *lane, Text whole, int64_t size) {
    EACH(Landing, landing, lane->item.courier->landings) {
        const uint8_t *ending = whole.end - Py_MIN(PyBytes_GET_SIZE(landing->ending), whole.end - whole.at);
        if (!skip(&(Text){ending, whole.end}, landing->ending)) continue;
        for (Py_ssize_t k = 0; k < PyTuple_GET_SIZE(landing->names); k++) {
            Text text = {whole.at, ending};
            if (words_of(landing->sizes)[k] || !skip(&text, PyTuple_GET_ITEM(landing->names, k))) continue;
            lane->landing = landing, lane->sender = k;
            if (number_in(&text) >= 0 && text.at == ending && size > 0 && size <= sender_of(lane)->room)
                return words_of(landing->sizes)[k] = -1, lane->lacking = size, true;
        }
    }
    return lane->landing = NULL, false;
}

/* As `Board.enter` and `Board.tag` would. */
static void post(Lane *lane, int64_t size) {
    Landing *landing = lane->landing;
    const Sender *sender = sender_of(lane);
    __atomic_store_n(words_of(landing->sizes) + lane->sender, size, __ATOMIC_SEQ_CST);
    lane->item.courier->landed++;
    if (!landing->line) return tell(&landing->item, DUE);
    int64_t *tags = landing->line + 1, *place = tags + PyArray_DIM(landing->lacking, 0) + 2 * lane->sender;
    place[0] = landing->offset + sender->start, place[1] = size;
    for (const int64_t *group = sender->groups; *group >= 0; group++)
        if (!--words_of(landing->lacking)[*group] && (tags[*group] & STATE) == PENDING) {
            __atomic_add_fetch(tags + *group, READY - PENDING, __ATOMIC_SEQ_CST);
            syscall(SYS_futex, (uint32_t *)(tags + *group) + PY_BIG_ENDIAN, FUTEX_WAKE, INT_MAX, NULL, NULL, 0);
        }
}

/* It first passes over `front` bytes, which have come. False if the connection is of no more use. */
static bool read_bundle(Lane *lane, size_t front) {
    char waste[32 * PEEK], digest[DIGEST];
    char *place = lane->landing ? PyArray_BYTES(lane->landing->memory) + sender_of(lane)->start : NULL;
    size_t size = le64toh(lane->header.size);
    struct iovec parts[] = {{waste, front}, {waste, Py_MIN(lane->lacking, sizeof waste)}};
    if (place) parts[1] = (struct iovec){place + size - lane->lacking, lane->lacking};
    ssize_t count = recvmsg(lane->socket, &(struct msghdr){.msg_iov = parts, .msg_iovlen = 2}, MSG_DONTWAIT);
    if (count < (ssize_t)Py_MAX(front, 1)) return count < 0 && (lane->error = errno) == EAGAIN && !front;
    await_rest(lane->socket, lane->lacking -= count - front, &lane->awaited);
    if (lane->lacking || !place) return true;
    spell(xxh3.whole(place, size), digest);
    if (memcmp(digest, lane->header.digest, DIGEST)) return lane->error = EBADMSG, false;
    return post(lane, size), lane->landing = NULL, true;
}

/* The size of the doorbell or the alarm that begins these bytes, or 0. */
static ssize_t take_ring(Lane *lane, const uint8_t *seen, ssize_t count) {
    Courier *courier = lane->item.courier;
    Header header;
    if (count >= (ssize_t)lane->doorbell_size && !memcmp(seen, lane->doorbell, lane->doorbell_size)) {
        const Windows *segment = lane->segment;
        if (segment && load_word(word_in(segment, COMMITS)) >= load_word(word_in(segment, RING_FROM))) tell(&lane->item, RUNG);
        return courier->rings++, lane->doorbell_size;
    }
    if (count < (ssize_t)sizeof header) return 0;
    memcpy(&header, seen, sizeof header);
    ssize_t size = sizeof header + le32toh(header.length);
    if (header.size || size > count || !skip(&(Text){seen + sizeof header, seen + size}, courier->alarm)) return 0;
    return courier->must_look = true, size;
}

/* Any other frame stays in the socket, which goes back to Python. */
static void read_lane(Lane *lane) {
    uint8_t seen[PEEK];
    ssize_t count = lane->lacking ? 0 : recv(lane->socket, seen, PEEK, MSG_PEEK | MSG_DONTWAIT), front = 0;
    if (count < 0 && errno == EAGAIN) return;
    lane->error = count < 0 ? errno : 0;
    for (ssize_t size; lane->doorbell_size && (size = take_ring(lane, seen + front, count - front));) front += size;
    if (front) return (void)recv(lane->socket, seen, front, MSG_DONTWAIT);
    if (count >= (ssize_t)sizeof(Header) && !lane->doorbell_size) {
        memcpy(&lane->header, seen, sizeof(Header));
        front = sizeof(Header) + le32toh(lane->header.length);
        if (front <= count) find_place(lane, (Text){seen + sizeof(Header), seen + front}, le64toh(lane->header.size));
    }
    if (lane->lacking && (lane->error = ECONNRESET, read_bundle(lane, front))) return;
    watch_socket(lane, EPOLLIN, false);
    tell(&lane->item, RETURNED);
}

static void drop_rest(Lane *lane) {
    free(lane->rest), lane->rest = NULL, lane->rest_size = lane->rest_sent = 0;
    watch_socket(lane, EPOLLOUT, false);
}

/* Python takes the rest, and meets any error itself. */
static void stop_sending(Lane *lane) {
    watch_socket(lane, EPOLLOUT, false);
    lane->may_send = false, tell(&lane->item, UNSENT);
}

static void send_rest(Lane *lane) {
    ssize_t sent = send(lane->socket, lane->rest + lane->rest_sent, lane->rest_size - lane->rest_sent, MSG_NOSIGNAL | MSG_DONTWAIT);
    if (sent < 0 && errno != EAGAIN) stop_sending(lane);
    else if ((lane->rest_sent += Py_MAX(sent, 0)) == lane->rest_size) drop_rest(lane);
}

/* Keeps what the socket has no room for. False if nothing of the frame is sent or kept. */
static bool send_frame(Lane *lane, const char *frame, size_t size) {
    if (!lane->may_send) return false;
    ssize_t sent = lane->rest ? 0 : send(lane->socket, frame, size, MSG_NOSIGNAL | MSG_DONTWAIT);
    if (sent == (ssize_t)size || (sent < 0 && errno != EAGAIN)) return sent > 0;
    size_t earlier = lane->rest_size - lane->rest_sent, left = size - (sent = Py_MAX(sent, 0));
    char *rest = malloc(earlier + left);
    if (!rest) return sent && (shutdown(lane->socket, SHUT_RDWR), true);
    if (earlier) memcpy(rest, lane->rest + lane->rest_sent, earlier);
    memcpy(rest + earlier, frame + sent, left);
    free(lane->rest), lane->rest = rest, lane->rest_size = earlier + left, lane->rest_sent = 0;
    if (!watch_socket(lane, EPOLLOUT, true)) stop_sending(lane);
    return true;
}

/* Python may have taken the lane's reading or its rest since the event. */
static void serve_lane(Lane *lane, uint32_t events) {
    if (events != EPOLLIN && lane->events & EPOLLOUT) send_rest(lane);
    if (events != EPOLLOUT && lane->events & EPOLLIN) read_lane(lane);
}

static void forget_lane(Item *item) {
    Lane *lane = (Lane *)item;
    watch_socket(lane, EPOLLIN, false), drop_rest(lane), lane->may_send = false, item->courier->closed++;
}

static void forget_landing(Item *item) {
    EACH(Lane, lane, item->courier->lanes) if (lane->landing == (Landing *)item) lane->landing = NULL;
}

FUNCTION(lane) {
    Lane like = {.item.forget = forget_lane};
    if (!PyArg_ParseTuple(args, "O&lO&", item_in, &like.item.courier, &like.item.token, descriptor_in, &like.socket)) return NULL;
    return new_item(&like, sizeof like, args, &like.item.courier->lanes);
}

/* Raises the error with which the lane came back, if any. With a doorbell, even an empty one, it lends. */
FUNCTION(lend) {
    Lane *lane;
    const char *doorbell;
    Py_ssize_t size;
    if (!PyArg_ParseTuple(args, "O&z#", item_in, &lane, &doorbell, &size)) return NULL;
    if (doorbell) memcpy(lane->doorbell, doorbell, lane->doorbell_size = size <= PEEK ? size : 0);
    int error = lane->error;
    if (doorbell && !error) LOCKED(lane->item.courier) error = watch_socket(lane, EPOLLIN, true) ? 0 : errno;
    return (errno = error) ? PyErr_SetFromErrno(PyExc_OSError) : Py_NewRef(Py_None);
}

FUNCTION(follow_commits) {
    Lane *lane;
    PyObject *memory;
    long long batch;
    if (!PyArg_ParseTuple(args, "O&OL", item_in, &lane, &memory, &batch)) return NULL;
    LOCKED(lane->item.courier) lane->segment = memory == Py_None ? NULL : (Windows *)memory, lane->batch = batch, lane->told = 0;
    Py_XSETREF(lane->item.also, Py_NewRef(memory));
    Py_RETURN_NONE;
}

/* Only Python changes the list of lanes, and what this reads of them. So it need not wait for a step. */
FUNCTION(committed) {
    Courier *self;
    PyObject *found = item_in(args, (void **)&self) ? PyList_New(0) : NULL;
    if (found) EACH(Lane, lane, self->lanes) {
        int64_t count = lane->segment ? load_word(word_in(lane->segment, COMMITS)) : lane->told;
        PyObject *token = count == lane->told ? NULL : PyLong_FromLong(lane->item.token);
        if (token && !PyList_Append(found, token)) store_word(word_in(lane->segment, RING_FROM), (uint64_t)(lane->told = count) + lane->batch);
        Py_XDECREF(token);
    }
    PyErr_Clear(); /* What found no memory stays for the next call. */
    return found;
}

FUNCTION(allow_sending) {
    Lane *lane;
    int allowed;
    PyObject *rest = NULL;
    if (PyArg_ParseTuple(args, "O&p", item_in, &lane, &allowed)) LOCKED(lane->item.courier)
        if ((rest = PyBytes_FromStringAndSize(lane->rest ? lane->rest + lane->rest_sent : "", lane->rest_size - lane->rest_sent)))
            drop_rest(lane), lane->may_send = allowed && lane->item.link.next;
    return rest;
}

FUNCTION(landing) {
    Landing like = {.item.forget = forget_landing};
    PyArrayObject *line;
    if (!PyArg_ParseTuple(args, "O&lOOSOLOOO", item_in, &like.item.courier, &like.item.token, &like.names, &like.senders,
                          &like.ending, &like.memory, &like.offset, &like.sizes, &like.lacking, &line))
        return NULL;
    like.line = words_of(line);
    return new_item(&like, sizeof like, args, &like.item.courier->landings);
}

FUNCTION(stop_tagging) {
    Landing *landing;
    if (!item_in(args, (void **)&landing)) return NULL;
    LOCKED(landing->item.courier) landing->line = NULL;
    Py_RETURN_NONE;
}
