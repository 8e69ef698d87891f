/* Matching a call's MessagePack against a grant. `Grant` in lines.py says what the parts are. */

enum { LONGEST_NUMBER = 9, LONGEST_ANSWER = 96 };

typedef struct { const char *data; Py_ssize_t size; } Span;

typedef struct {
    PyObject *parts; /* which own the spans */
    Span start, end, answer_start, answer_end;
    int64_t first, last, stride;
    long round, untaken; /* how many calls it has put into the queue, in which of its rounds */
} Grant;

typedef struct { int64_t time, slot, size; Span digest, ticket; } Call; /* Only a `WritePut` has that slot and size. */
typedef struct { size_t size; char frame[LONGEST_ANSWER]; } Answer;

/* Steps over one value, or the head of an array. Gives its number or length, or -1 for any other kind. */
static int64_t skip(const char **at, const char *end) {
    const uint8_t mark = *(*at)++;
    const bool whole = mark >= 0xcc && mark <= 0xcf, bytes = mark == 0xc4 || mark == 0xd9;
    int width = whole ? 1 << (mark - 0xcc) : bytes ? 1 : mark == 0xdc ? 2 : 0;
    if (end - *at < width || !(width || mark < 0x80 || (mark >= 0x90 && mark <= 0xc3))) return -1;
    uint64_t number = width ? 0 : mark < 0x80 ? mark : mark & 0x1f;
    while (width--) number = number << 8 | (uint8_t)*(*at)++;
    if (bytes || mark >> 5 == 5) *at += Py_MIN(number, (size_t)(end - *at));
    return number;
}

static bool begins_with(const char *text, const char *end, Span span) {
    return end - text >= span.size && !memcmp(text, span.data, span.size);
}

static bool matches(const Grant *grant, const Event *frame, Call *call) {
    const char *at = frame->text, *end = at + frame->header.length;
    if (!begins_with(at, end - 1, grant->start)) return false;
    at += grant->start.size;
    *call = (Call){skip(&at, end), .ticket = {frame->text}};
    for (int field = 0; at < end; field++) {
        call->ticket = (Span){at, end - at};
        const int64_t number = skip(&at, end);
        if (number < 0) return false;
        if (field < 2) *(field ? &call->size : &call->slot) = number;
        if (begins_with(call->ticket.data, at - DIGEST, (Span){"\xc4\x10", 2})) call->digest = (Span){at - DIGEST, DIGEST};
    }
    const char *ticket = call->ticket.data, *digest = call->digest.data;
    if (ticket - frame->text < grant->end.size || !begins_with(ticket - grant->end.size, ticket, grant->end)) return false;
    if (frame->body ? !digest || memcmp(digest, frame->header.digest, DIGEST) : grant->stride) return false;
    return grant->first <= call->time && call->time <= grant->last && call->ticket.size <= LONGEST_NUMBER;
}

static void make_answer(const Grant *grant, const Call *call, Answer *answer) {
    char *text = answer->frame + sizeof(Header), *at = text;
    const Span parts[] = {grant->answer_start, call->ticket, grant->answer_end};
    for (size_t k = 0; k < Py_ARRAY_LENGTH(parts); k++) at = mempcpy(at, parts[k].data, parts[k].size);
    memcpy(answer->frame, &(Header){htole32(at - text)}, sizeof(Header));
    answer->size = at - answer->frame;
}
