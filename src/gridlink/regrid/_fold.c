/* Folds pieces into a total over time, in their order. The total's planes are float64. */
#include "block.h"

enum { ADD, MIN, MAX };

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
    return pick.by < 0 ? 1 : load(piece->values[pick.by], row, piece->planes[pick.by].width);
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

/* `sums` is NULL for the first piece, and may be `out`. */
INLINE void add(double *out, const double *sums, const char *values, int width, size_t rows) {
    if (sums) for (size_t row = 0; row < rows; row++) out[row] = sums[row] + load(values, row, width);
    else for (size_t row = 0; row < rows; row++) out[row] = load(values, row, width);
}

VECTORISED static void fold_values(const Fold *fold, size_t plane) {
    const Block *before = fold->before;
    size_t rows = fold->total.head.rows;
    Pick pick = fold->picks[plane];
    double *out = (double *)fold->total.values[plane];
    const double *last = before ? (double *)before->values[plane] : NULL;
    if (fold->operation != ADD) {
        const char *mask = before ? mask_of(before, before->planes[plane].mask) : NULL;
        for (size_t row = 0; row < rows; row++) fold->seen[row] = before && count_at(before, mask, row);
    }
    for (const Block *piece = fold->pieces; piece < fold->pieces + fold->count; piece++, last = out) {
        const char *values = piece->values[pick.source];
        const char *mask = mask_of(piece, piece->planes[pick.source].mask);
        int width = piece->planes[pick.source].width;
        if (fold->operation != ADD) {
            for (size_t row = 0; row < rows; row++) {
                double value = load(values, row, width), best = last ? last[row] : 0;
                bool valid = count_at(piece, mask, row);
                bool better = value != value || (fold->operation == MIN ? value < best : value > best);
                out[row] = valid && (better || !fold->seen[row]) ? value : best;
                fold->seen[row] |= valid;
            }
        } else if (pick.by >= 0) {
            for (size_t row = 0; row < rows; row++) {
                double share = share_at(piece, pick, mask, row);
                out[row] = (last ? last[row] : 0) + (share ? share * load(values, row, width) : 0);
            }
        } else if (width == 8) add(out, last, values, 8, rows);
        else add(out, last, values, 4, rows);
    }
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
        if (piece->head.rows != fold->pieces->head.rows || piece->head.steps != 1)
            return refuse("the pieces of a window do not match");
        for (size_t p = 0; p < planes; p++) {
            Pick pick = fold->picks[p];
            if ((uint32_t)pick.source >= piece->head.planes || pick.by >= (int32_t)piece->head.planes)
                return refuse("a piece lacks a field");
            keys[p * length + k] = piece->planes[pick.source].mask;
        }
    }
    Header *head = &fold->total.head;
    *head = (Header){.planes = planes, .rows = fold->pieces->head.rows, .steps = count, .mask_width = 8};
    if (before != Py_None) {
        if (!open_block(&fold->arena, before, fold->before = fold->pieces + count)) return false;
        if (fold->before->head.rows != head->rows || fold->before->head.planes != planes)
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
    share_masks(&fold->total, keys, length, fold->first);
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
