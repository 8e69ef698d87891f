/* Packing and sending bundles from the puts that ranks have committed. `wire/segment.py` has the layout.
 *
 * Python may let go of a slot at any time, and its rank then writes it again. So whatever is read from
 * one counts only if the slot is still held afterwards.
 */

typedef struct { int64_t at, length, slot, freed; } Commit;

typedef struct {
    Item item;
    PyObject *beginning; /* of the record of each of this output's puts */
    Windows *memory;     /* NULL if its commits are not to be trusted */
    long slots, commit_ring, freed_ring;
    int64_t seen, committed; /* so many commits, and the time of this output's last */
    int64_t unmapped;        /* the last commit that Python has been asked to map */
    volatile int64_t *known; /* Python needs no ring for the puts up to this time. */
} Outlet;

typedef struct {
    Item item;
    Lane *lane; /* NULL if Python is to make the bundle */
    PyObject *text; /* of a bundle, up to its time */
    long long time, stride, lag, plan;
    int64_t *puts; /* shared with Python: `time`, and the first put that is not ordered */
    size_t count, ready, parts; /* outlets, those that have reached the time, and programs */
    int64_t *commits;           /* These three are of the step that packs it. */
    char *body;
    size_t size;
    void *uses[]; /* an outlet for each block of each program, and then the programs */
} Order;

static int64_t word_of(const Outlet *outlet, long word) {
    return load_word(word_in(outlet->memory, word));
}

static Commit commit_of(const Outlet *outlet, int64_t number) {
    long at = outlet->commit_ring + 4 * (number % outlet->slots);
    return (Commit){word_of(outlet, at), word_of(outlet, at + 1), word_of(outlet, at + 2), word_of(outlet, at + 3)};
}

static char *bytes_at(const Outlet *outlet, uint64_t offset, uint64_t size) {
    int k = window_of(outlet->memory, offset, size);
    return k < 0 ? NULL : outlet->memory->window[k].memory + (offset - end_of(outlet->memory, k));
}

static bool is_held(const Outlet *outlet, int64_t number) {
    __atomic_thread_fence(__ATOMIC_ACQUIRE);
    Commit commit = commit_of(outlet, number);
    for (int64_t k = commit.freed; k < word_of(outlet, FREED) && k - commit.freed < outlet->slots; k++)
        if (word_of(outlet, outlet->freed_ring + k % outlet->slots) == commit.slot) return false;
    return word_of(outlet, FREED) - commit.freed < outlet->slots && word_of(outlet, COMMITS) - number < outlet->slots;
}

enum { OTHER = -1, OUT_OF_REACH = -2, LONGEST_ENDING = 11 };

/* The time of a commit of this output. `rest` is its record from there on. */
static int64_t time_of(const Outlet *outlet, int64_t number, Text *rest) {
    Commit commit = commit_of(outlet, number);
    if (!(rest->at = (uint8_t *)bytes_at(outlet, commit.at, commit.length))) return OUT_OF_REACH;
    rest->end = rest->at + commit.length;
    int64_t time = skip(rest, outlet->beginning) ? number_in(rest) : OTHER;
    return time >= 0 && is_held(outlet, number) ? time : OTHER;
}

/* A rank that has not is asked to ring its next commit. Only Python can map more of a segment, which it does as it takes the commit in. */
static bool has_reached(Outlet *outlet, Order *order) {
    int64_t time = order->time;
    if (time <= outlet->committed || time <= *outlet->known) return true;
    if (!outlet->memory) return false;
    int64_t count = word_of(outlet, COMMITS), found;
    for (outlet->seen = Py_MAX(outlet->seen, count - outlet->slots); outlet->seen < count; outlet->seen++) {
        if ((found = time_of(outlet, outlet->seen, &(Text){0})) == OUT_OF_REACH) {
            if (outlet->unmapped != outlet->seen) tell(&order->item, UNMAPPED);
            return outlet->unmapped = outlet->seen, false;
        }
        outlet->committed = Py_MAX(outlet->committed, found);
    }
    if (time <= outlet->committed) return true;
    if (word_of(outlet, AWAITED) != count + 1) store_word(word_in(outlet->memory, AWAITED), (uint64_t)count + 1);
    return word_of(outlet, COMMITS) > count && has_reached(outlet, order);
}

/* Ranks often finish in the order of their numbers, so the last is awaited first. */
static bool is_due(Order *order) {
    if (order->time >= load_word(order->puts + 1)) return false;
    while (order->ready < order->count && has_reached(order->uses[order->count - 1 - order->ready], order)) order->ready++;
    return order->ready == order->count;
}

/* Opens the piece of the order's kth outlet, or else this block of its rows. */
static bool open_source(Arena *arena, Order *order, size_t k, size_t part, Block *block) {
    const Outlet *outlet = order->uses[k];
    int64_t count = outlet->memory ? word_of(outlet, COMMITS) : 0, number = count, time = OTHER;
    Text record = {0};
    while ((time < 0 || time > order->time) && number > Py_MAX(0, count - outlet->slots)) time = time_of(outlet, --number, &record);
    if (time != order->time) return false;
    uint64_t slot = number_in(&record), start = 0, end = (number_in(&record), number_in(&record));
    record.at += 2 + DIGEST, record.at += record.at < record.end && *record.at == 0xdc ? 3 : 1; /* to the first set of rows */
    for (int64_t plan = -1; plan != order->plan; start = number_in(&record), end = number_in(&record))
        if (record.at >= record.end || *record.at++ != 0x93 || (plan = number_in(&record)) < 0) return false;
    for (char *size; order->plan >= 0; start = end) {
        if (!(size = bytes_at(outlet, slot + start, 8))) return false;
        memcpy(&end, size, 8), end += start;
        if (!part--) break;
    }
    char *bytes = bytes_at(outlet, slot + start, end - start);
    return order->commits[k] = number, bytes && open_bytes(arena, bytes, end - start, block);
}

/* Gives the order its body, and the jobs that will fill it: one for each program. */
static bool prepare(Arena *arena, Order *order, Job *jobs) {
    size_t count = order->parts, k = 0;
    if (!(order->commits = borrow(arena, order->count * sizeof(int64_t)))) return false;
    for (Job *job = jobs; job < jobs + count; job++) {
        *job = (Job){.arena = arena, .program = order->uses[order->count + (job - jobs)]};
        if (!(job->blocks = borrow(arena, job->program->blocks * sizeof(Block)))) return false;
        for (size_t b = 0; b < job->program->blocks; b++)
            if (k == order->count || !open_source(arena, order, k++, job - jobs, job->blocks + b)) return false;
        if (!prepare_job(job)) return false;
        job->result.head.size = changes_nothing(job) ? job->blocks->head.size : block_size(&job->result.head, job->result.planes);
        order->size += job->result.head.size;
    }
    size_t front = padded(sizeof(Header) + PyBytes_GET_SIZE(order->text) + LONGEST_ENDING);
    char *next = borrow(arena, front + order->size);
    if (next) order->body = next += front;
    for (Job *job = jobs; next && job < jobs + count; next += job++->result.head.size) {
        const Block *only = job->blocks;
        if (changes_nothing(job)) memcpy(next, mask_of(only, only->head.masks + 1) - only->head.size, only->head.size), job->made = only->head.planes;
        else if (locate(arena, &job->result, next)) seal_block(&job->result, next);
        else return false;
    }
    return next && k == order->count;
}

/* Writes backwards, in MessagePack: the read's time, no ranks, and no addresses. Gives where they begin. */
static char *write_ending(char *end, uint64_t time) {
    int kind = time >> 32 ? 3 : time >> 16 ? 2 : time >> 8 ? 1 : 0;
    *--end = 0x80, *--end = 0xc0;
    for (int k = 0; k < 1 << kind; k++) *--end = time >> 8 * k;
    if (time >= 0x80) *--end = 0xcc + kind;
    return end;
}

static bool send_bundle(Order *order) {
    Lane *lane = order->lane;
    for (size_t k = 0; k < order->count; k++)
        if (!is_held(order->uses[k], order->commits[k])) return false;
    char *text = write_ending(order->body, order->time + order->lag) - PyBytes_GET_SIZE(order->text);
    size_t length = order->body - text, size = sizeof(Header) + length + order->size;
    Header header = {htole32(length), htole64(order->size)};
    spell(xxh3.whole(order->body, order->size), header.digest);
    memcpy(text, PyBytes_AS_STRING(order->text), PyBytes_GET_SIZE(order->text));
    return send_frame(lane, memcpy(text - sizeof header, &header, sizeof header), size);
}

/* The bundles of one step are packed together, as they read the same pieces. Python gets those that fail. */
static void send_due(Courier *self) {
    enum { MOST_JOBS = 512, MOST_BYTES = 16 << 20 }; /* packed before any is sent */
    Job jobs[MOST_JOBS];
    for (bool more = true; more;) {
        Arena arena = {0};
        Link due = {&due, &due};
        size_t count = more = 0, bytes = 0;
        EACH(Order, order, self->orders) {
            if (!is_due(order)) continue;
            if ((more = count && (count + order->parts > MOST_JOBS || bytes > MOST_BYTES))) break;
            unlist(&order->item.link);
            if (order->lane && order->lane->may_send && order->parts <= MOST_JOBS && prepare(&arena, order, jobs + count))
                enlist(&due, &order->item.link), count += order->parts, bytes += order->size;
            else tell(&order->item, DUE);
        }
        take_turns(jobs, count);
        EACH(Order, order, due) {
            unlist(&order->item.link);
            if (!send_bundle(order)) {
                tell(&order->item, DUE);
                continue;
            }
            self->sent++, order->ready = order->size = 0, enlist(&self->orders, &order->item.link);
            store_word(order->puts, order->time += order->stride);
            more = true;
        }
        release(&arena);
    }
}

FUNCTION(outlet) {
    Outlet like = {.committed = -1, .unmapped = -1};
    PyArrayObject *known;
    if (!PyArg_ParseTuple(args, "O&SO(lll)", item_in, &like.item.courier, &like.beginning, &known, &like.slots,
                          &like.commit_ring, &like.freed_ring))
        return NULL;
    like.known = words_of(known);
    return new_item(&like, sizeof like, args, NULL);
}

FUNCTION(aim) {
    Outlet *outlet;
    PyObject *memory;
    if (!PyArg_ParseTuple(args, "O&O", item_in, &outlet, &memory)) return NULL;
    LOCKED(outlet->item.courier) outlet->memory = memory == Py_None ? NULL : (Windows *)memory, outlet->seen = 0, outlet->unmapped = -1;
    Py_XSETREF(outlet->item.also, Py_NewRef(memory));
    Py_RETURN_NONE;
}

FUNCTION(order) {
    Order like = {0};
    PyObject *outlets, *programs;
    PyArrayObject *puts;
    if (!PyArg_ParseTuple(args, "O&lOLO!|O&SLLO!", item_in, &like.item.courier, &like.item.token, &puts, &like.stride, &PyTuple_Type,
                          &outlets, item_in, &like.lane, &like.text, &like.lag, &like.plan, &PyTuple_Type, &programs))
        return NULL;
    like.puts = words_of(puts), like.time = *like.puts;
    like.count = PyTuple_GET_SIZE(outlets), like.parts = like.lane ? PyTuple_GET_SIZE(programs) : 0;
    size_t size = sizeof like + (like.count + like.parts) * sizeof(void *);
    Order *order = memcpy(alloca(size), &like, sizeof like);
    for (size_t k = 0; k < like.count + like.parts; k++)
        if (!(order->uses[k] = k < like.count ? PyCapsule_GetPointer(PyTuple_GET_ITEM(outlets, k), "item")
                                              : PyCapsule_GetPointer(PyTuple_GET_ITEM(programs, k - like.count), CAPSULE)))
            return NULL;
    return new_item(order, size, args, &like.item.courier->orders);
}
