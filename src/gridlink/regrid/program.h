/* A program makes the rows of one block from the rows of several, the same way in every plane.
 *
 * A row is either moved as it is, or is a weighted sum in the order given, divided once. Producers,
 * brokers and consumers all run this one kernel, so a cell has the same bits wherever it is summed.
 */
#include <math.h>

#include "block.h"

enum { BATCH = 4, SHORTEST_RUN = 12, AHEAD = 256 };

typedef struct { int32_t block, row; } Place;
typedef struct { int32_t to; Place from; } Move;
typedef struct { int32_t to, length; Place from; } Run;
typedef struct { int32_t source, width_in, width_out; } Pick;

typedef struct {
    Arena memory;
    int rows, steps;
    int by_cell; /* divide by the whole cell, not by its valid part */
    int total;   /* a sum over the window, not a mean */
    int extreme; /* values are minima or maxima, so a row counts once however often it was valid */
    int whole_block; /* the result would be the only source, or the first planes of it */
    size_t blocks, planes, moves, runs, sums, gaps;
    int32_t *sizes;
    Pick *picks;
    Move *move;
    Run *run;
    int32_t *sum_to, *sum_start;
    Place *term;
    double *weight;
    double *whole, *divisor; /* of each sum, when all its terms are valid throughout */
    Run *gap;                /* rows that nothing is written to */
    uint8_t *blank;          /* the same, as a flag for each row */
} Program;

/* The divisor and the count of one sum. `masks` has one entry for each block. */
INLINE double weigh_sum(const Program *program, size_t sum, const Block *blocks,
                        const char *const *masks, double *valid) {
    double counted = 0, present = 0;
    for (int32_t k = program->sum_start[sum]; k < program->sum_start[sum + 1]; k++) {
        Place from = program->term[k];
        double count = masks ? count_at(blocks + from.block, masks[from.block], from.row)
                             : program->steps;
        counted += program->weight[k] * count;
        if (program->extreme) present += count ? program->weight[k] : 0;
    }
    *valid = counted;
    if (counted == 0) return 1;
    if (program->extreme) return program->by_cell ? 1 : present;
    double divisor = program->by_cell ? program->steps : counted;
    return program->total ? divisor / program->steps : divisor;
}

/* Makes one mask of the result. A summed row's count is scaled so that `steps` means all valid. */
static void run_mask(const Program *program, const Block *blocks, const char *const *masks,
                     double *counts, double *divisors) {
    for (const Run *gap = program->gap; gap < program->gap + program->gaps; gap++)
        memset(counts + gap->to, 0, gap->length * sizeof(double));
    for (const Run *run = program->run; run < program->run + program->runs; run++)
        for (int32_t k = 0, b = run->from.block; k < run->length; k++)
            counts[run->to + k] = count_at(blocks + b, masks[b], run->from.row + k);
    for (const Move *move = program->move; move < program->move + program->moves; move++) {
        int32_t b = move->from.block;
        counts[move->to] = count_at(blocks + b, masks[b], move->from.row);
    }
    for (size_t sum = 0; sum < program->sums; sum++) {
        double valid;
        divisors[sum] = weigh_sum(program, sum, blocks, masks, &valid);
        counts[program->sum_to[sum]] = valid ? valid / program->whole[sum] * program->steps : 0;
    }
}

typedef double Lanes __attribute__((vector_size(BATCH * sizeof(double))));
typedef int64_t Flags __attribute__((vector_size(sizeof(Lanes))));

/* Up to BATCH planes of one kind, which share each load of an index or a weight. */
typedef struct {
    int planes;
    const char *(*in)[BATCH]; /* for each block */
    char *out[BATCH];
    const double *divisor[BATCH];
} Batch;

/* The moves outside runs, and the sums. With a `single` block, its pointers stay in registers. */
INLINE void run_rows(const Program *program, const Batch batch, int width_in, int width_out,
                     bool single) {
    const char *only[BATCH];
    for (int p = 0; p < BATCH; p++) only[p] = single ? batch.in[0][p] : NULL;
    for (const Move *next = program->move, *end = next + program->moves; next < end; next++) {
        const Move move = *next;
        const char **in = single ? only : batch.in[move.from.block];
        for (int p = 0; p < BATCH; p++)
            store(batch.out[p], move.to, width_out, load(in[p], move.from.row, width_in));
    }
    const int32_t *start = program->sum_start, *sum_to = program->sum_to;
    const Place *term = program->term;
    const double *weight = program->weight;
    const size_t sums = program->sums;
    /* Long sums read several lines of each plane by turns: too many for the hardware to follow. */
    const int32_t prefetch_until = (size_t)start[sums] > 4 * sums ? start[sums] - AHEAD : 0;
    for (size_t sum = 0; sum < sums; sum++) {
        if (start[sum + 1] < prefetch_until)
            for (int32_t k = start[sum] + AHEAD; k < start[sum + 1] + AHEAD; k += 4) {
                const char **in = single ? only : batch.in[term[k].block];
                for (int p = 0; p < BATCH; p++) __builtin_prefetch(in[p] + (size_t)term[k].row * width_in);
            }
        Lanes total = {-0.0, -0.0, -0.0, -0.0};
        for (int32_t k = start[sum]; k < start[sum + 1]; k++) {
            const char **in = single ? only : batch.in[term[k].block];
            const size_t row = term[k].row;
            total += weight[k] * (Lanes){load(in[0], row, width_in), load(in[1], row, width_in),
                                         load(in[2], row, width_in), load(in[3], row, width_in)};
        }
        total /= (Lanes){batch.divisor[0][sum], batch.divisor[1][sum], batch.divisor[2][sum],
                         batch.divisor[3][sum]};
        /* Which of two NaNs survives an addition is up to the compiler, so neither does. */
        const Flags number = total == total;
        total = (Lanes)(((Flags)total & number) | ((Flags)(Lanes){NAN, NAN, NAN, NAN} & ~number));
        for (int p = 0; p < BATCH; p++) store(batch.out[p], sum_to[sum], width_out, total[p]);
    }
}

INLINE void run_batch_of(const Program *program, const Batch batch, int width_in, int width_out) {
    for (int p = 0; p < batch.planes; p++) {
        for (const Run *gap = program->gap; gap < program->gap + program->gaps; gap++)
            for (size_t k = 0; k < (size_t)gap->length; k++)
                store(batch.out[p], gap->to + k, width_out, NAN);
        for (const Run *run = program->run; run < program->run + program->runs; run++) {
            const char *restrict in = batch.in[run->from.block][p] + (size_t)run->from.row * width_in;
            char *restrict out = batch.out[p] + (size_t)run->to * width_out;
            if (width_in == width_out) memcpy(out, in, (size_t)run->length * width_in);
            else for (int32_t k = 0; k < run->length; k++) store(out, k, width_out, load(in, k, width_in));
        }
    }
    if (program->blocks == 1) run_rows(program, batch, width_in, width_out, true);
    else run_rows(program, batch, width_in, width_out, false);
}

VECTORISED static void run_batch(const Program *program, const Batch *batch, Pick kind) {
    if (kind.width_in == 4 && kind.width_out == 4) run_batch_of(program, *batch, 4, 4);
    else if (kind.width_in == 4) run_batch_of(program, *batch, 4, 8);
    else if (kind.width_out == 4) run_batch_of(program, *batch, 8, 4);
    else run_batch_of(program, *batch, 8, 8);
}

/* Makes the values of a few planes of `result` from `first` on, and returns the plane after them.
 * Callers finish those planes while they are in cache. `scratch` has BATCH pointers a block. */
static size_t run_planes(const Program *program, const Block *blocks, const Block *result,
                         const double *divisors, void *scratch, size_t first) {
    const Pick *picks = program->picks;
    Batch batch = {.planes = 1, .in = scratch};
    while (batch.planes < BATCH && first + batch.planes < program->planes &&
           picks[first + batch.planes].width_in == picks[first].width_in &&
           picks[first + batch.planes].width_out == picks[first].width_out)
        batch.planes++;
    for (int p = 0; p < BATCH; p++) {
        size_t plane = first + (p < batch.planes ? p : 0); /* spare lanes repeat the first */
        uint32_t mask = result->planes[plane].mask;
        batch.out[p] = result->values[plane];
        batch.divisor[p] = mask ? divisors + (mask - 1) * program->sums : program->divisor;
        for (size_t b = 0; b < program->blocks; b++)
            batch.in[b][p] = blocks[b].values[picks[plane].source];
    }
    run_batch(program, &batch, picks[first]);
    return first + batch.planes;
}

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

enum { SIZES, PICKS, MOVE_TO, MOVE_FROM, SUM_TO, SUM_START, SUM_FROM, WEIGHTS, ARRAYS };

/* Checks every index once, so that running the program needs no checks. */
static bool compile_program(Program *program, const Py_buffer *arrays) {
    Arena *memory = &program->memory;
    size_t terms, bounds;
    for (int k = 0; k < ARRAYS; k++)
        if (arrays[k].len && (uintptr_t)arrays[k].buf % 4) return refuse("a route is not aligned");
    if (program->rows < 0 || program->steps < 1) return refuse("a route has a negative size");
    program->moves = arrays[MOVE_TO].len / 4;
    int64_t *starts;
    if (!(program->sizes = keep_array(program, arrays + SIZES, 4, &program->blocks)) ||
        !(program->picks = keep_array(program, arrays + PICKS, sizeof(Pick), &program->planes)) ||
        !(program->sum_to = keep_array(program, arrays + SUM_TO, 4, &program->sums)) ||
        !(program->sum_start = keep_array(program, arrays + SUM_START, 4, &bounds)) ||
        !(program->weight = keep_array(program, arrays + WEIGHTS, 8, &terms)) ||
        !(program->move = borrow(memory, program->moves * sizeof(Move))) ||
        !(program->term = borrow(memory, terms * sizeof(Place))) ||
        !(program->whole = borrow(memory, program->sums * sizeof(double))) ||
        !(program->divisor = borrow(memory, program->sums * sizeof(double))) ||
        !(program->blank = borrow(memory, program->rows)) ||
        !(starts = borrow(memory, (program->blocks + 1) * sizeof(int64_t))))
        return false;
    if (arrays[MOVE_FROM].len != arrays[MOVE_TO].len || (size_t)arrays[SUM_FROM].len != terms * 4 ||
        bounds != program->sums + 1 || program->sum_start[0] || program->planes > MAX_PLANES ||
        (size_t)program->sum_start[program->sums] != terms)
        return refuse("a route's arrays do not match");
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
    for (size_t sum = 0; sum < program->sums; sum++)
        program->divisor[sum] = weigh_sum(program, sum, NULL, NULL, program->whole + sum);
    program->whole_block = is_whole_block(program);
    return find_runs(program) && find_gaps(program);
}
