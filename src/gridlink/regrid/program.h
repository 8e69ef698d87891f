/* A program makes the rows of one block from the rows of several, the same way in every plane.
 *
 * A row is either moved as it is, or is a weighted sum in the order given, divided once. Producers,
 * brokers and consumers all run this one kernel, so a cell has the same bits wherever it is summed.
 * One program may leave a sum unfinished, as its running total and count, for another to go on from.
 *
 * Round-off can take a mean just past all its terms, as from 100 to 100.00000000000003. A `bounded`
 * program moves such a mean back to the nearest term. So that the program which ends a sum can do
 * that, the least and the greatest term of a running total follow it, in the next two rows.
 */
#include <float.h>
#include <math.h>

#include "block.h"

enum { BATCH = 4, SHORTEST_RUN = 12, AHEAD = 256, TILE = 1024 };

typedef struct { int32_t block, row; } Place;
typedef struct { int32_t to; Place from; } Move;
typedef struct { int32_t to, length; Place from; } Run;
typedef struct { int32_t source, width_in, width_out; } Pick;
typedef struct { double sum, first; } Divisors; /* of a sum, and of its first term by itself */

typedef struct {
    Arena memory;
    int rows, steps;
    int by_cell; /* divide by the whole cell, not by its valid part */
    int total;   /* a sum over the window, not a mean */
    int extreme; /* values are minima or maxima, so a row counts once however often it was valid */
    int bounded; /* a sum with no negative weights stays within the range of its valid terms */
    int weighted; /* values were multiplied by another field, which is their count */
    int whole_block; /* the result would be the only source, or the first planes of it */
    int large;       /* the result is too large to stay in cache */
    size_t blocks, planes, moves, runs, sums, gaps, sources;
    int32_t *sizes;
    Pick *picks;
    Move *move;
    Run *run;
    int32_t *sum_to, *sum_start;
    Place *term;
    double *weight;
    double *whole;           /* the count of each sum, when all its terms are valid throughout */
    Divisors *divisor;       /* likewise */
    double *margin;          /* of each sum: see `may_overshoot`. It is NaN if the sum has no bound */
    uint8_t *unfinished;     /* of each sum, or NULL if none is */
    double *begun;           /* of each sum that goes on from a total, that total's whole count */
    Run *gap;                /* rows that nothing is written to */
    int32_t *spread;         /* if most rows are scattered moves: each row's source; see `spread` */
    uint8_t *blank;          /* the same, as a flag for each row */
} Program;

INLINE bool is_unfinished(const Program *program, size_t sum) {
    return program->unfinished && program->unfinished[sum];
}

INLINE bool is_begun(const Program *program, size_t sum) {
    return program->begun && !isnan(program->begun[sum]);
}

/* How many rows a running total takes: with its range, or without. */
INLINE int rows_of_a_total(const Program *program) { return program->bounded ? 3 : 1; }

/* What turns a term with this count into the value that its cell would get from it alone. */
INLINE double own_divisor(const Program *program, double count) {
    return program->extreme ? count != 0 : program->total ? count / program->steps : count;
}

/* The divisors and the count of one sum. `masks` has one entry for each block. */
INLINE Divisors weigh_sum(const Program *program, size_t sum, const Block *blocks,
                          const char *const *masks, double *valid) {
    double counted = 0, present = 0;
    int32_t k = program->sum_start[sum];
    const Place lead = program->term[k];
    const char *mask = masks ? masks[lead.block] : NULL;
    double first = mask ? count_at(blocks + lead.block, mask, lead.row) : program->steps;
    if (is_begun(program, sum)) {
        counted = first = mask ? first : program->begun[sum];
        k += rows_of_a_total(program);
    }
    first = own_divisor(program, first);
    for (; k < program->sum_start[sum + 1]; k++) {
        Place from = program->term[k];
        double count = masks ? count_at(blocks + from.block, masks[from.block], from.row)
                             : program->steps;
        counted += program->weight[k] * count;
        if (program->extreme) present += count ? program->weight[k] : 0;
    }
    *valid = counted;
    if (counted == 0 || is_unfinished(program, sum)) return (Divisors){1, first};
    if (program->extreme) return (Divisors){program->by_cell ? 1 : present, first};
    double divisor = program->by_cell ? program->steps : counted;
    return (Divisors){program->total ? divisor / program->steps : divisor, first};
}

/* Makes one mask of the result. A summed row's count is scaled so that `steps` means all valid. */
static void run_mask(const Program *program, const Block *blocks, const char *const *masks,
                     double *counts, Divisors *divisors) {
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
        if (valid && !is_unfinished(program, sum)) valid = valid / program->whole[sum] * program->steps;
        counts[program->sum_to[sum]] = valid;
    }
}

typedef double Lanes __attribute__((vector_size(BATCH * sizeof(double))));
typedef int64_t Flags __attribute__((vector_size(sizeof(Lanes))));

/* Up to BATCH planes of one kind, which share each load of an index or a weight. */
typedef struct {
    int planes;
    bool stream, blanks; /* whether `spread` gives NaN for invalid sources */
    const Block *blocks;
    const Pick *picks;
    const char *(*in)[BATCH]; /* for each block */
    char *stage;
    char *out[BATCH];
    const Divisors *divisor[BATCH];
    bool one_mask; /* whether all its planes are valid alike */
} Batch;

INLINE bool are_all_valid(const Program *program, const Batch *batch) {
    return batch->one_mask && batch->divisor[0] == program->divisor;
}

#define EACH(value) ((Lanes){value(0), value(1), value(2), value(3)})
#define SAME(value) ((Lanes){value, value, value, value})
#define CHOOSE(flags, yes, no) ((Lanes)(((Flags)(yes) & (flags)) | ((Flags)(no) & ~(flags))))
#define MAGNITUDE(lanes) ((Lanes)((Flags)(lanes) & INT64_MAX))
/* If GCC may not unroll this loop, it makes one vector instruction of each of the next two macros.
 * They pass over a `bound` that is NaN. */
#define IN_EACH_LANE _Pragma("GCC unroll 1") for (int p = 0; p < BATCH; p++)
#define AT_MOST(lanes, bound) IN_EACH_LANE lanes[p] = bound[p] < lanes[p] ? bound[p] : lanes[p]
#define AT_LEAST(lanes, bound) IN_EACH_LANE lanes[p] = bound[p] > lanes[p] ? bound[p] : lanes[p]

/* A mean can only lie past all its terms if each of them is within round-off of it. So the first
 * term usually shows that it does not, and spares the search for the range. `margin` is that
 * round-off, relative to what was `added`, over the first term's weight. */
INLINE bool may_overshoot(const Lanes *mean, const Lanes *first, const Lanes *own,
                          const Lanes *added, double margin) {
    typedef int64_t Half __attribute__((vector_size(sizeof(Flags) / 2)));
    const union { Flags all; Half half[2]; } near = {MAGNITUDE(*first - *mean * *own) < MAGNITUDE(*added) * margin};
    const Half either = near.half[0] | near.half[1];
    return either[0] | either[1];
}

/* The divisor of one term by itself, in one of a batch's planes. It is 0 if the term is invalid. */
INLINE double divisor_at(const Program *program, const Batch *batch, int p, Place term) {
    const Block *block = batch->blocks + term.block;
    const Plane *plane = block->planes + batch->picks[p < batch->planes ? p : 0].source;
    return own_divisor(program, count_at(block, mask_of(block, plane->mask), term.row));
}

/* The least and the greatest of a sum's valid terms, each as its cell would get it alone. */
INLINE void find_range(const Program *program, const Batch *batch, size_t sum, int width,
                       Lanes *least, Lanes *greatest) {
    const Place *term = program->term + program->sum_start[sum];
    const Place *end = program->term + program->sum_start[sum + 1];
    const bool all_valid = are_all_valid(program, batch);
    const double whole = own_divisor(program, program->steps);
    Lanes low = SAME(INFINITY), high = SAME(-INFINITY);
#define VALUE(p) load(batch->in[term->block][p], term->row, width)
#define DIVISOR(p) divisor_at(program, batch, p, *term)
    if (is_begun(program, sum)) {
        term++, low = EACH(VALUE);
        term++, high = EACH(VALUE);
        term++;
    }
    for (; term < end; term++) {
        Lanes value = EACH(VALUE);
        if (batch->one_mask) {
            const double own = all_valid ? whole : DIVISOR(0);
            if (own == 0) continue;
            if (own != 1) value /= own;
        } else {
            const Lanes own = EACH(DIVISOR);
            value = CHOOSE(own != 0, value / own, SAME(NAN)); /* No comparison takes a NaN. */
        }
        AT_MOST(low, value);
        AT_LEAST(high, value);
    }
    *least = low, *greatest = high;
}

/* Moves a mean back within its range. One that is infinite, or so small that its round-off has no
 * relative bound, stays as it is: `may_overshoot` could miss it, and all paths must agree. */
INLINE void keep_within(Lanes *mean, const Lanes *least, const Lanes *greatest) {
    const Lanes low = *least, high = *greatest, size = MAGNITUDE(*mean);
    Lanes within = *mean;
    AT_LEAST(within, low);
    AT_MOST(within, high);
    *mean = CHOOSE((size > 1e-200) & (size < INFINITY), within, *mean);
}

INLINE void bound(const Program *program, const Batch *batch, size_t sum, int width, Lanes *mean) {
    Lanes low, high;
    find_range(program, batch, sum, width, &low, &high);
    keep_within(mean, &low, &high);
}

/* A source's own weighted mean, over n puts, may lie up to 2n + 8 ulps past the values that were
 * put, and those are no longer known. A mean that close to a float32 becomes that number, so it
 * never passes a bound such as 1 or 100. */
INLINE void undo_weighing_error(const Program *program, Lanes *mean) {
    const int64_t ulps = 2 * (int64_t)program->steps + 8, extra_digits = (1 << 29) - 1;
    const Flags is_in_range = MAGNITUDE(*mean) < FLT_MAX;
    const Flags raised = ((Flags)*mean & is_in_range) + ulps;
    *mean = CHOOSE(is_in_range & ((raised & extra_digits) <= 2 * ulps), raised & ~extra_digits, *mean);
}

/* Follows each running total with the range of its terms. */
INLINE void write_ranges(const Program *program, const Batch *batch, int width_in, int width_out) {
    for (size_t sum = 0; sum < program->sums; sum++) {
        if (!program->unfinished[sum]) continue;
        Lanes low, high;
        find_range(program, batch, sum, width_in, &low, &high);
        for (int p = 0; p < BATCH; p++) {
            store(batch->out[p], program->sum_to[sum] + 1, width_out, low[p]);
            store(batch->out[p], program->sum_to[sum] + 2, width_out, high[p]);
        }
    }
}

/* The moves outside runs, and the sums. With a `single` block, its pointers stay in registers.
 *
 * In a `plain` batch, which is the usual kind, every term is valid and needs no division, and none
 * is a running total. It costs least to keep the range of such terms while they are added. */
INLINE void run_rows(const Program *program, const Batch *whole, int width_in, int width_out,
                     bool single, bool plain) {
    const Batch batch = *whole; /* No store can change a copy, so it stays in registers. */
    const char *only[BATCH];
    for (int p = 0; p < BATCH; p++) only[p] = single ? batch.in[0][p] : NULL;
    const size_t moves = program->spread ? 0 : program->moves;
    for (const Move *next = program->move, *end = next + moves; next < end; next++) {
        const Move move = *next;
        const char **in = single ? only : batch.in[move.from.block];
        for (int p = 0; p < BATCH; p++)
            store(batch.out[p], move.to, width_out, load(in[p], move.from.row, width_in));
    }
    const int32_t *start = program->sum_start, *sum_to = program->sum_to;
    const Place *term = program->term;
    const double *weight = program->weight;
    const size_t sums = program->sums;
    /* Rounding to a float32 brings a mean of float32 values back within their range by itself. */
    const bool bounded = program->bounded && (width_in == 8 || width_out == 8);
    const double *margin = program->margin, *begun = plain ? NULL : program->begun;
    const Divisors *const *divisor = batch.divisor;
    const bool one_mask = plain || batch.one_mask, weighted = program->weighted;
    /* Long sums read several lines of each plane by turns: too many for the hardware to follow. */
    const int32_t prefetch_until = (size_t)start[sums] > 4 * sums ? start[sums] - AHEAD : 0;
    for (size_t sum = 0; sum < sums; sum++) {
        if (start[sum + 1] < prefetch_until)
            for (int32_t k = start[sum] + AHEAD; k < start[sum + 1] + AHEAD; k += 4) {
                const char **in = single ? only : batch.in[term[k].block];
                for (int p = 0; p < BATCH; p++) __builtin_prefetch(in[p] + (size_t)term[k].row * width_in);
            }
        int32_t k = start[sum];
#define TERM(p) load((single ? only : batch.in[term[k].block])[p], term[k].row, width_in)
#define OF_SUM(p) divisor[p][sum].sum
#define OF_FIRST(p) divisor[p][sum].first
        const Lanes first = EACH(TERM);
        Lanes added = weight[k++] * first;
        if (begun && !isnan(begun[sum])) k += rows_of_a_total(program) - 1;
        Lanes low = first, high = first;
        for (; k < start[sum + 1]; k++) {
            const Lanes value = EACH(TERM);
            added += weight[k] * value;
            if (!plain) continue;
            AT_MOST(low, value);
            AT_LEAST(high, value);
        }
        Lanes total = added / (one_mask ? SAME(OF_SUM(0)) : EACH(OF_SUM));
        if (plain) {
            if (!isnan(margin[sum])) keep_within(&total, &low, &high);
        } else if (bounded) {
            const Lanes own = one_mask ? SAME(OF_FIRST(0)) : EACH(OF_FIRST);
            if (__builtin_expect(may_overshoot(&total, &first, &own, &added, margin[sum]), false))
                bound(program, whole, sum, width_in, &total);
            if (weighted && !is_unfinished(program, sum)) undo_weighing_error(program, &total);
        }
        /* Which of two NaNs survives an addition is up to the compiler, so neither does. */
        const Flags number = total == total;
        total = (Lanes)(((Flags)total & number) | ((Flags)(Lanes){NAN, NAN, NAN, NAN} & ~number));
        for (int p = 0; p < BATCH; p++) store(batch.out[p], sum_to[sum], width_out, total[p]);
    }
}

INLINE void convert(char *restrict out, const char *restrict in, size_t rows, int width_in,
                    int width_out, bool stream) {
    if (width_in == width_out) copy(out, in, rows * width_in, stream);
    else for (size_t k = 0; k < rows; k++) store(out, k, width_out, load(in, k, width_in));
}

INLINE void gather(char *restrict out, const char *restrict in, const int32_t *rows, size_t count,
                   int width) {
    for (size_t k = 0; k < count; k++) memcpy(out + k * width, in + (size_t)rows[k] * width, width);
}

/* Writes a whole plane in order, from a copy of its sources laid end to end with a NaN after them.
 * Memory is then read and written in order, and only the copy, which is in cache, at random. */
INLINE void spread(const Program *program, const Batch batch, int p, int width_in, int width) {
    char *next = batch.stage, *out = batch.out[p];
    for (size_t b = 0; b < program->blocks; next += (size_t)program->sizes[b++] * width) {
        convert(next, batch.in[b][p], program->sizes[b], width_in, width, false);
        const Block *block = batch.blocks + b;
        const char *mask = batch.blanks ? mask_of(block, block->planes[batch.picks[p].source].mask) : NULL;
        for (int32_t row = 0; mask && row < program->sizes[b]; row++)
            if (!count_at(block, mask, row)) store(next, row, width, NAN);
    }
    store(next, 0, width, NAN);
    size_t rows = program->rows;
    if (!batch.stream) return gather(out, batch.stage, program->spread, rows, width);
    _Alignas(LINE) char tile[TILE];
    for (size_t row = 0, count; row < rows; row += count, out += count * width) {
        count = (TILE - (uintptr_t)out % LINE + width - 1) / width;
        count = Py_MIN(Py_MIN(count, TILE / (size_t)width), rows - row);
        gather(tile, batch.stage, program->spread + row, count, width);
        copy(out, tile, count * width, true);
    }
}

INLINE void run_batch_of(const Program *program, const Batch *whole, int width_in, int width_out) {
    const Batch batch = *whole;
    for (int p = 0; p < batch.planes; p++) {
        if (program->spread) {
            spread(program, batch, p, width_in, width_out);
            continue;
        }
        for (const Run *gap = program->gap; gap < program->gap + program->gaps; gap++)
            for (size_t k = 0; k < (size_t)gap->length; k++)
                store(batch.out[p], gap->to + k, width_out, NAN);
        for (const Run *run = program->run; run < program->run + program->runs; run++)
            convert(batch.out[p] + (size_t)run->to * width_out,
                    batch.in[run->from.block][p] + (size_t)run->from.row * width_in, run->length,
                    width_in, width_out, batch.stream);
    }
    const bool plain = program->bounded && width_out == 8 && !program->begun && !program->weighted &&
                       are_all_valid(program, whole) && own_divisor(program, program->steps) == 1;
    if (plain && program->blocks == 1) run_rows(program, whole, width_in, width_out, true, true);
    else if (plain) run_rows(program, whole, width_in, width_out, false, true);
    else if (program->blocks == 1) run_rows(program, whole, width_in, width_out, true, false);
    else run_rows(program, whole, width_in, width_out, false, false);
    if (program->bounded && program->unfinished) write_ranges(program, whole, width_in, width_out);
}

VECTORISED static void run_batch(const Program *program, const Batch *batch, Pick kind) {
    if (kind.width_in == 4 && kind.width_out == 4) run_batch_of(program, batch, 4, 4);
    else if (kind.width_in == 4) run_batch_of(program, batch, 4, 8);
    else if (kind.width_out == 4) run_batch_of(program, batch, 8, 4);
    else run_batch_of(program, batch, 8, 8);
}

static size_t scratch_size(const Program *program) {
    size_t stage = program->spread ? (program->sources + 1) * sizeof(double) : 0;
    return program->blocks * BATCH * sizeof(char *) + stage;
}

/* Makes the values of a few planes of `result` from `first` on, and returns the plane after them.
 * Callers finish those planes while they are in cache, or say that they are then `final`. With
 * masks, only a frame that is spread and has no sums can be. */
static size_t run_planes(const Program *program, const Block *blocks, const Block *result,
                         const Divisors *divisors, void *scratch, size_t first, bool final) {
    const Pick *picks = program->picks;
    Batch batch = {.planes = 1, .in = scratch, .blocks = blocks, .picks = picks + first, .one_mask = true};
    batch.blanks = final && result->head.masks;
    batch.stream = final && program->large && !program->sums;
    batch.stage = (char *)(batch.in + program->blocks);
    while (batch.planes < BATCH && first + batch.planes < program->planes &&
           picks[first + batch.planes].width_in == picks[first].width_in &&
           picks[first + batch.planes].width_out == picks[first].width_out)
        batch.planes++;
    for (int p = 0; p < BATCH; p++) {
        size_t plane = first + (p < batch.planes ? p : 0); /* spare lanes repeat the first */
        uint32_t mask = result->planes[plane].mask;
        batch.out[p] = result->values[plane];
        batch.one_mask &= mask == result->planes[first].mask;
        batch.divisor[p] = mask ? divisors + (mask - 1) * program->sums : program->divisor;
        for (size_t b = 0; b < program->blocks; b++)
            batch.in[b][p] = blocks[b].values[picks[plane].source];
    }
    run_batch(program, &batch, picks[first]);
    return first + batch.planes;
}
