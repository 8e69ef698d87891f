/* Folds pieces into a total over time, in their order. The total's planes are float64. */
#include <math.h>

#include "block.h"

enum { ADD, MIN, MAX };
enum { STRIDE = 16, AHEAD = 1024 };
#define LEAST_SHARE 1e-200 /* With a smaller one, products would lose digits. */

typedef struct {
    int32_t source;
    int32_t by; /* the plane that weights this one, or -1 */
} Pick;

typedef struct {
    Arena arena;
    int operation;
    const Pick *picks;
    size_t count; /* of pieces */
    Block *pieces, *before, total;
    uint32_t *first;
    uint8_t *seen;
} Fold;

INLINE double share_at(const Block *piece, Pick pick, const char *mask, size_t row) {
    if (!count_at(piece, mask, row)) return 0;
    double share = pick.by < 0 ? 1 : load(piece->values[pick.by], row, piece->planes[pick.by].width);
    return share < LEAST_SHARE ? 0 : share;
}

static void fold_counts(const Fold *fold, size_t plane, double *counts) {
    const Block *before = fold->before;
    const char *mask = before ? mask_of(before, before->planes[plane].mask) : NULL;
    size_t rows = fold->total.head.rows;
    Pick pick = fold->picks[plane];
    for (size_t row = 0; row < rows; row++) counts[row] = before ? count_at(before, mask, row) : 0;
    for (const Block *piece = fold->pieces; piece < fold->pieces + fold->count; piece++) {
        mask = mask_of(piece, piece->planes[pick.source].mask);
        for (size_t row = 0; row < rows; row++) counts[row] += share_at(piece, pick, mask, row);
    }
}

/* Adds all the pieces in one pass. They are cold, and too many for the hardware to follow. */
INLINE void add(const Fold *fold, Pick pick, double *out, const double *before, int width) {
    size_t rows = fold->total.head.rows, row = 0;
    const Block *end = fold->pieces + fold->count;
    for (; row + STRIDE <= rows; row += STRIDE) {
        double sums[STRIDE];
        for (int k = 0; k < STRIDE; k++) sums[k] = before ? before[row + k] : -0.0;
        for (const Block *piece = fold->pieces; piece < end; piece++) {
            const char *values = piece->values[pick.source] + row * width;
            for (int at = 0; at < STRIDE * width; at += LINE) __builtin_prefetch(values + AHEAD + at);
            for (int k = 0; k < STRIDE; k++) sums[k] += load(values, k, width);
        }
        for (int k = 0; k < STRIDE; k++) out[row + k] = sums[k] == sums[k] ? sums[k] : NAN;
    }
    for (; row < rows; row++) {
        double sum = before ? before[row] : -0.0;
        for (const Block *piece = fold->pieces; piece < end; piece++)
            sum += load(piece->values[pick.source], row, width);
        out[row] = sum == sum ? sum : NAN;
    }
}

/* Keeps each row's least or greatest valid value so far. `valid` is NULL if all rows are. */
INLINE void keep_best(double *restrict best, uint8_t *restrict seen, const char *values,
                      const uint8_t *valid, size_t rows, int width, double sign) {
    for (size_t row = 0; row < rows; row++) {
        double value = load(values, row, width), kept = best[row];
        int64_t counts = valid ? valid[row] != 0 : 1;
        int64_t better = (value != value) | (sign * value > sign * kept) | (seen[row] == 0);
        best[row] = counts & better ? value : kept;
        seen[row] |= counts;
    }
}

INLINE void fold_extremes(const Fold *fold, size_t plane, double *out, int width) {
    const Block *before = fold->before;
    size_t rows = fold->total.head.rows;
    uint8_t *restrict seen = fold->seen;
    const char *mask = before ? mask_of(before, before->planes[plane].mask) : NULL;
    if (mask) for (size_t row = 0; row < rows; row++) seen[row] = load(mask, row, 8) != 0;
    else memset(seen, before != NULL, rows);
    if (before) memcpy(out, before->values[plane], rows * sizeof(double));
    else memset(out, 0, rows * sizeof(double));
    int32_t source = fold->picks[plane].source;
    double sign = fold->operation == MIN ? -1 : 1;
    for (const Block *piece = fold->pieces; piece < fold->pieces + fold->count; piece++) {
        const uint8_t *valid = (uint8_t *)mask_of(piece, piece->planes[source].mask);
        if (valid) keep_best(out, seen, piece->values[source], valid, rows, width, sign);
        else keep_best(out, seen, piece->values[source], NULL, rows, width, sign);
    }
}

/* As `share_at` has it, but with no branch. `valid` is NULL if all rows are. */
INLINE void add_shares(double *restrict out, const char *values, const char *shares, const uint8_t *valid,
                       size_t rows, int width, int share_width) {
    for (size_t row = 0; row < rows; row++) {
        double share = load(shares, row, share_width);
        union { double value; int64_t bits; } term = {share * load(values, row, width)};
        term.bits &= -(int64_t)((valid ? valid[row] != 0 : 1) & !(share < LEAST_SHARE));
        double sum = out[row] + term.value;
        out[row] = sum == sum ? sum : NAN;
    }
}

INLINE void add_weighted(const Fold *fold, Pick pick, double *out, const double *last) {
    size_t rows = fold->total.head.rows;
    last ? memcpy(out, last, rows * sizeof(double)) : memset(out, 0, rows * sizeof(double));
    for (const Block *piece = fold->pieces; piece < fold->pieces + fold->count; piece++) {
        const char *values = piece->values[pick.source], *shares = piece->values[pick.by];
        const uint8_t *valid = (uint8_t *)mask_of(piece, piece->planes[pick.source].mask);
        int width = piece->planes[pick.source].width, share_width = piece->planes[pick.by].width;
        if (width + share_width < 16) add_shares(out, values, shares, valid, rows, width, share_width);
        else if (valid) add_shares(out, values, shares, valid, rows, 8, 8);
        else add_shares(out, values, shares, NULL, rows, 8, 8);
    }
}

VECTORISED static void fold_values(const Fold *fold, size_t plane) {
    Pick pick = fold->picks[plane];
    double *out = (double *)fold->total.values[plane];
    const double *last = fold->before ? (double *)fold->before->values[plane] : NULL;
    bool wide = fold->pieces->planes[pick.source].width == 8;
    if (fold->operation != ADD && wide) fold_extremes(fold, plane, out, 8);
    else if (fold->operation != ADD) fold_extremes(fold, plane, out, 4);
    else if (pick.by >= 0) add_weighted(fold, pick, out, last);
    else if (wide) add(fold, pick, out, last, 8);
    else add(fold, pick, out, last, 4);
}

static bool open_fold(Fold *fold, PyObject *before, PyObject *pieces, size_t planes) {
    size_t count = fold->count = PyList_GET_SIZE(pieces), length = count + 2;
    if (!count) return refuse("there is no piece to fold");
    uint32_t *keys = borrow(&fold->arena, planes * (length + 1) * sizeof(uint32_t));
    if (!keys || !(fold->pieces = borrow(&fold->arena, (count + 1) * sizeof(Block))) ||
        !(fold->total.planes = borrow(&fold->arena, planes * sizeof(Plane))))
        return false;
    for (size_t k = 0; k < count; k++) {
        Block *piece = fold->pieces + k;
        if (!open_block(&fold->arena, PyList_GET_ITEM(pieces, k), piece)) return false;
        if (piece->head.rows != fold->pieces->head.rows || piece->head.steps != 1 ||
            piece->head.mask_width != 1)
            return refuse("the pieces of a window do not match");
        for (size_t p = 0; p < planes; p++) {
            Pick pick = fold->picks[p];
            if ((uint32_t)pick.source >= piece->head.planes || pick.by >= (int32_t)piece->head.planes)
                return refuse("a piece lacks a field");
            if (piece->planes[pick.source].width != fold->pieces->planes[pick.source].width)
                return refuse("the pieces of a window do not match");
            keys[p * length + k] = piece->planes[pick.source].mask;
        }
    }
    Head *head = &fold->total.head;
    *head = (Head){.planes = planes, .rows = fold->pieces->head.rows, .steps = count, .mask_width = 8};
    if (before != Py_None) {
        if (!open_block(&fold->arena, before, fold->before = fold->pieces + count)) return false;
        if (fold->before->head.rows != head->rows || fold->before->head.planes != planes ||
            fold->before->head.mask_width != 8)
            return refuse("a total does not match its pieces");
        head->steps += fold->before->head.steps;
    }
    for (size_t p = 0; p < planes; p++) {
        if (fold->before && fold->before->planes[p].width != 8) return refuse("a total is not float64");
        keys[p * length + count] = fold->before ? fold->before->planes[p].mask : 0;
        keys[p * length + count + 1] = fold->picks[p].by + 1;
        fold->total.planes[p].width = 8;
    }
    fold->first = keys + planes * length;
    if (!share_masks(&fold->arena, &fold->total, keys, length, fold->first)) return false;
    return (fold->seen = borrow(&fold->arena, head->rows)) != NULL;
}

static PyObject *py_fold(PyObject *module, PyObject *args) {
    Room room;
    Fold fold = {.arena = ON_STACK(room)};
    PyObject *before, *pieces, *bytes = NULL;
    Py_ssize_t length;
    if (PyArg_ParseTuple(args, "y#iOO!", &fold.picks, &length, &fold.operation, &before,
                         &PyList_Type, &pieces) &&
        open_fold(&fold, before, pieces, length / sizeof(Pick)) &&
        (bytes = new_block(&fold.arena, &fold.total))) {
        Py_BEGIN_ALLOW_THREADS
        for (uint32_t m = 0; m < fold.total.head.masks; m++)
            fold_counts(&fold, fold.first[m], (double *)mask_of(&fold.total, m + 1));
        for (size_t p = 0; p < fold.total.head.planes; p++) fold_values(&fold, p);
        Py_END_ALLOW_THREADS
    }
    release(&fold.arena);
    return bytes;
}

static PyMethodDef methods[] = {{"fold", py_fold, METH_VARARGS, NULL}, {NULL}};

static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_fold", NULL, -1, methods};

PyMODINIT_FUNC PyInit__fold(void) {
    import_array();
    return PyModule_Create(&definition);
}
