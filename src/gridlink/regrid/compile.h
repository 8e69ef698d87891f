/* Turns an operator into a program: checks it, and finds the quickest way to move its rows. */
#include "program.h"

enum { CACHE = 256 << 10 }; /* about what a process can count on keeping there */

/* A copy, owned by the program, of an array of items of `width` bytes. */
static void *keep_array(Program *program, const Py_buffer *view, size_t width, size_t *count) {
    void *copy = borrow(&program->memory, view->len);
    if (copy) memcpy(copy, view->buf, view->len);
    *count = view->len / width;
    return copy;
}

/* Finds a row of the blocks laid end to end. `place` holds a guess at its block. */
static bool find_place(const Program *program, const int64_t *starts, int32_t row, Place *place) {
    if (row < 0 || row >= starts[program->blocks]) return refuse("a route reads past its sources");
    if (row < starts[place->block] || row >= starts[place->block + 1]) {
        size_t low = 0;
        for (size_t left = program->blocks; left > 1; left -= left / 2)
            low += starts[low + left / 2] <= row ? left / 2 : 0;
        place->block = low;
    }
    place->row = row - starts[place->block];
    return true;
}

static bool claim_row(Program *program, int32_t row) {
    if (row < 0 || row >= program->rows || !program->blank[row])
        return refuse("a route writes a row twice, or past its end");
    program->blank[row] = 0;
    return true;
}

/* Turns long stretches of neighbouring moves into runs. */
static bool find_runs(Program *program) {
    size_t count = program->moves, kept = 0;
    Move *move = program->move;
    if (!(program->run = borrow(&program->memory, count / SHORTEST_RUN * sizeof(Run)))) return false;
    for (size_t first = 0, length; first < count; first += length) {
        Move head = move[first];
        for (length = 1; first + length < count; length++) {
            Move next = move[first + length];
            if (next.from.block != head.from.block || next.to - head.to != (int64_t)length ||
                next.from.row - head.from.row != (int64_t)length)
                break;
        }
        if (length >= SHORTEST_RUN) program->run[program->runs++] = (Run){head.to, length, head.from};
        else for (size_t k = 0; k < length; k++) move[kept++] = move[first + k];
    }
    program->moves = kept;
    return true;
}

static bool find_gaps(Program *program) {
    const uint8_t *blank = program->blank;
    size_t count = 0;
    for (int row = 0; row < program->rows; row++) count += blank[row] && !(row && blank[row - 1]);
    if (!(program->gap = borrow(&program->memory, count * sizeof(Run)))) return false;
    for (int row = 0; row < program->rows; row++) {
        if (!blank[row]) continue;
        if (!(row && blank[row - 1])) program->gap[program->gaps++] = (Run){.to = row};
        program->gap[program->gaps - 1].length++;
    }
    return true;
}

static bool find_spread(Program *program, const int64_t *starts) {
    size_t rows = program->rows;
    if (program->sources > rows || program->moves <= rows / 4) return true;
    int32_t *spread = program->spread = borrow(&program->memory, rows * sizeof(int32_t));
    if (!spread) return false;
    for (size_t row = 0; row < rows; row++) spread[row] = program->sources;
    for (const Move *move = program->move; move < program->move + program->moves; move++)
        spread[move->to] = starts[move->from.block] + move->from.row;
    for (const Run *run = program->run; run < program->run + program->runs; run++)
        for (int32_t k = 0; k < run->length; k++)
            spread[run->to + k] = starts[run->from.block] + run->from.row + k;
    return true;
}

static bool is_whole_block(const Program *program) {
    if (program->blocks != 1 || program->sizes[0] != program->rows ||
        program->moves != (size_t)program->rows)
        return false;
    for (const Move *move = program->move; move < program->move + program->moves; move++)
        if (move->to != move->from.row) return false;
    for (const Pick *pick = program->picks; pick < program->picks + program->planes; pick++)
        if (pick->source != pick - program->picks || pick->width_in != pick->width_out) return false;
    return true;
}

/* The two rows after an unfinished sum must be free, and a begun one must read two more. */
static bool has_room_for_ranges(const Program *program, size_t sum) {
    if (!program->bounded) return true;
    int32_t to = program->sum_to[sum], terms = program->sum_start[sum + 1] - program->sum_start[sum];
    if (is_begun(program, sum) && terms < 3) return false;
    return !is_unfinished(program, sum) ||
           (to < program->rows - 2 && program->blank[to + 1] && program->blank[to + 2]);
}

/* For `may_overshoot`. A mean of n terms errs by under 2n + 6 times 2^-53, and this allows four
 * times that. A running total does not say how many terms it has, so it is allowed 2^26. */
static double margin_of(const Program *program, size_t sum) {
    int32_t first = program->sum_start[sum], terms = program->sum_start[sum + 1] - first;
    for (int32_t k = first; k < first + terms; k++)
        if (program->weight[k] < 0) return NAN;
    if (is_unfinished(program, sum)) return NAN;
    if (terms == 1 && program->weight[first] == 1) return NAN; /* It is that term, to the bit. */
    return ((is_begun(program, sum) ? 0x1p26 : 0) + terms + 4) * 0x1p-50 / program->weight[first];
}

enum { SIZES, PICKS, MOVE_TO, MOVE_FROM, SUM_TO, SUM_START, SUM_FROM, WEIGHTS, UNFINISHED, BEGUN, ARRAYS };

/* Checks every index once, so that running the program needs no checks. */
static bool compile_program(Program *program, const Py_buffer *arrays) {
    Arena *memory = &program->memory;
    size_t terms, bounds, unfinished, begun;
    for (int k = 0; k < ARRAYS; k++)
        if (arrays[k].len && (uintptr_t)arrays[k].buf % 4) return refuse("a route is not aligned");
    if (program->rows < 0 || program->steps < 1) return refuse("a route has a negative size");
    program->moves = arrays[MOVE_TO].len / 4;
    program->bounded &= !program->by_cell;
    int64_t *starts;
    if (!(program->sizes = keep_array(program, arrays + SIZES, 4, &program->blocks)) ||
        !(program->picks = keep_array(program, arrays + PICKS, sizeof(Pick), &program->planes)) ||
        !(program->sum_to = keep_array(program, arrays + SUM_TO, 4, &program->sums)) ||
        !(program->sum_start = keep_array(program, arrays + SUM_START, 4, &bounds)) ||
        !(program->weight = keep_array(program, arrays + WEIGHTS, 8, &terms)) ||
        !(program->unfinished = keep_array(program, arrays + UNFINISHED, 1, &unfinished)) ||
        !(program->begun = keep_array(program, arrays + BEGUN, 8, &begun)) ||
        !(program->move = borrow(memory, program->moves * sizeof(Move))) ||
        !(program->term = borrow(memory, terms * sizeof(Place))) ||
        !(program->whole = borrow(memory, program->sums * sizeof(double))) ||
        !(program->divisor = borrow(memory, program->sums * sizeof(Divisors))) ||
        !(program->margin = borrow(memory, program->sums * sizeof(double))) ||
        !(program->blank = borrow(memory, program->rows)) ||
        !(starts = borrow(memory, (program->blocks + 1) * sizeof(int64_t))))
        return false;
    if (arrays[MOVE_FROM].len != arrays[MOVE_TO].len || (size_t)arrays[SUM_FROM].len != terms * 4 ||
        bounds != program->sums + 1 || program->sum_start[0] || program->planes > MAX_PLANES ||
        (size_t)program->sum_start[program->sums] != terms ||
        (unfinished && unfinished != program->sums) || (begun && begun != program->sums))
        return refuse("a route's arrays do not match");
    if (!unfinished) program->unfinished = NULL;
    if (!begun) program->begun = NULL;
    for (const Pick *pick = program->picks; pick < program->picks + program->planes; pick++)
        if (pick->source < 0 || (pick->width_in != 4 && pick->width_in != 8) ||
            (pick->width_out != 4 && pick->width_out != 8))
            return refuse("a route picks an impossible plane");
    starts[0] = 0;
    for (size_t b = 0; b < program->blocks; b++) {
        if (program->sizes[b] < 0) return refuse("a route has a negative size");
        starts[b + 1] = starts[b] + program->sizes[b];
    }

    memset(program->blank, 1, program->rows);
    const int32_t *move_to = arrays[MOVE_TO].buf, *move_from = arrays[MOVE_FROM].buf;
    const int32_t *sum_from = arrays[SUM_FROM].buf;
    Place place = {0, 0};
    for (size_t k = 0; k < program->moves; k++) {
        if (!claim_row(program, move_to[k]) || !find_place(program, starts, move_from[k], &place))
            return false;
        program->move[k] = (Move){move_to[k], place};
    }
    for (size_t k = 0; k < terms; k++) {
        if (!find_place(program, starts, sum_from[k], &place)) return false;
        program->term[k] = place;
    }
    for (size_t sum = 0; sum < program->sums; sum++) {
        if (program->sum_start[sum] >= program->sum_start[sum + 1]) return refuse("a sum has no terms");
        if (!claim_row(program, program->sum_to[sum])) return false;
    }
    for (size_t sum = 0; sum < program->sums; sum++) {
        if (!has_room_for_ranges(program, sum)) return refuse("a running total lacks its range");
        program->divisor[sum] = weigh_sum(program, sum, NULL, NULL, program->whole + sum);
        program->margin[sum] = margin_of(program, sum);
    }
    program->whole_block = is_whole_block(program);
    program->sources = starts[program->blocks];
    size_t row_bytes = 0;
    for (size_t p = 0; p < program->planes; p++) row_bytes += program->picks[p].width_out;
    program->large = row_bytes * program->rows > CACHE;
    return find_runs(program) && find_gaps(program) && find_spread(program, starts);
}
