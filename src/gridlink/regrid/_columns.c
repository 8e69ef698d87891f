/* Takes each column of a piece to other levels: by linear interpolation, or as means of layers.
 *
 * A piece lies plane by plane, so the columns are done a tile at a time, which stays in the cache.
 * A column that falls is mirrored, together with the wanted levels, so that every column rises.
 */
#include <math.h>

#include "block.h"

enum { TILE = 256 };

typedef struct {
    int32_t first;   /* its first plane */
    int32_t partner; /* that of the other component of its vector, or -1 */
} Field;

typedef struct {
    char *values;
    uint8_t *valid;
    double *shares; /* of layers only */
} Result;

typedef struct {
    Arena arena;
    Block piece;
    int along;             /* the first plane of the heights, or -1 */
    const double *fixed;   /* or else the heights of every column */
    const double *wanted;  /* levels, or the bounds of layers */
    size_t levels, heights, bounds, made;
    int layers, extend;
    /* Of the present tile: */
    size_t start, rows;
    double *height;        /* [height][row] */
    double sign[TILE];     /* 1 if the column rises, -1 if it falls, 0 if it is invalid */
    int32_t *above;        /* [wanted][row]: the first height that is not below it */
    double *weight;        /* [wanted][row]: that height's; 1 if it is on it, or NaN outside */
    /* Of its present field: */
    uint8_t *valid;        /* [level][row] */
    bool has_gaps;
    int32_t first[TILE], last[TILE]; /* its valid levels, which `extend` prolongs */
} Job;

INLINE double height_at(const Job *job, size_t k, size_t row) {
    return job->sign[row] * job->height[k * TILE + row];
}

VECTORISED static void load_heights(Job *job) {
    const Block *piece = &job->piece;
    size_t rows = job->rows;
    int64_t rises[TILE], falls[TILE];
    for (size_t row = 0; row < rows; row++) rises[row] = falls[row] = 1;
    for (size_t k = 0; k < job->heights; k++) {
        double *restrict now = job->height + k * TILE;
        const double *before = k ? now - TILE : now;
        if (job->along < 0) for (size_t row = 0; row < rows; row++) now[row] = job->fixed[k];
        else {
            Plane plane = piece->planes[job->along + k];
            const char *values = piece->values[job->along + k] + job->start * plane.width;
            const char *mask = mask_of(piece, plane.mask);
            for (size_t at = 0; at < TILE * plane.width; at += LINE)
                __builtin_prefetch(values + TILE * plane.width + at, 0, 2);
            if (plane.width == 8) memcpy(now, values, rows * 8);
            else for (size_t row = 0; row < rows; row++) now[row] = load(values, row, 4);
            for (size_t row = 0; mask && row < rows; row++) now[row] = mask[job->start + row] ? now[row] : NAN;
        }
        for (size_t row = 0; row < rows; row++) {
            rises[row] &= now[row] >= before[row];
            falls[row] &= now[row] <= before[row];
        }
    }
    const double *top = job->height + (job->heights - 1) * TILE;
    for (size_t row = 0; row < rows; row++) {
        double sign = job->heights == 1 ? 1 : rises[row] - falls[row];
        job->sign[row] = isfinite(job->height[row]) && isfinite(top[row]) ? sign : 0;
    }
}

/* Neighbouring columns are alike, so each search begins where the last one ended. */
static void search(Job *job) {
    bool is_single = job->along >= 0 && job->piece.planes[job->along].width == 4;
    size_t count = job->heights, k = 0;
    for (size_t j = 0; j < job->bounds; j++) {
        double wanted = job->wanted[j], rounded = is_single && !job->layers ? (float)wanted : wanted;
        for (size_t row = 0; row < job->rows; row++) {
            double sign = job->sign[row], goal = sign * rounded, weight = NAN;
            if (sign) {
                while (k && height_at(job, k - 1, row) >= goal) k--;
                while (k < count && height_at(job, k, row) < goal) k++;
                if (k < count && !job->layers) {
                    double high = height_at(job, k, row), low = height_at(job, k - (k > 0), row);
                    weight = high == goal ? 1 : k ? (sign * wanted - low) / (high - low) : NAN;
                }
            }
            job->above[j * TILE + row] = k;
            job->weight[j * TILE + row] = weight;
        }
    }
}

INLINE bool is_valid(const Job *job, size_t k, size_t row) {
    return !job->has_gaps || job->valid[k * TILE + row];
}

/* A layer without thickness has no value to prolong. */
INLINE bool can_extend(const Job *job, size_t k, size_t row) {
    const double *height = job->height + k * TILE + row;
    return is_valid(job, k, row) && !(job->layers && height[0] == height[TILE]);
}

VECTORISED static void load_validity(Job *job, Field field) {
    const Block *piece = &job->piece;
    size_t rows = job->rows;
    int32_t levels = job->levels, firsts[] = {field.first, field.partner < 0 ? field.first : field.partner};
    job->has_gaps = false;
    for (int32_t k = 0; k < levels; k++)
        job->has_gaps |= piece->planes[firsts[0] + k].mask || piece->planes[firsts[1] + k].mask;
    for (int32_t k = 0; job->has_gaps && k < levels; k++) {
        uint8_t *restrict valid = job->valid + k * TILE;
        memset(valid, 1, rows);
        for (int side = 0; side < 2; side++) {
            const char *mask = mask_of(piece, piece->planes[firsts[side] + k].mask);
            for (size_t row = 0; mask && row < rows; row++) valid[row] &= mask[job->start + row] != 0;
        }
    }
    for (size_t row = 0; job->extend && row < rows; row++) {
        int32_t first = 0, last = levels - 1;
        while (first < levels && !can_extend(job, first, row)) first++;
        while (last > first && !can_extend(job, last, row)) last--;
        job->first[row] = first, job->last[row] = last;
    }
}

INLINE bool is_extended(const Job *job, size_t row) {
    return job->extend && job->sign[row] && job->first[row] < (int32_t)job->levels;
}

INLINE void give(const Job *job, Result result, size_t j, size_t row, int width, bool valid, double value) {
    size_t at = j * job->piece.head.rows + job->start + row;
    store(result.values, at, width, !valid ? 0 : value == value ? value : NAN);
    result.valid[at] = valid;
}

INLINE void interpolate(const Job *job, char *const *planes, Result result, int width) {
    for (size_t j = 0; j < job->made; j++)
        for (size_t row = 0; row < job->rows; row++) {
            int32_t k = job->above[j * TILE + row];
            double weight = job->weight[j * TILE + row], value = 0;
            if (is_extended(job, row) && (k <= job->first[row] || k > job->last[row]))
                k = k <= job->first[row] ? job->first[row] : job->last[row], weight = 1;
            bool valid = weight == weight && is_valid(job, k, row) && (weight == 1 || is_valid(job, k - 1, row));
            if (valid) value = load(planes[k], job->start + row, width);
            if (valid && weight != 1) {
                double low = load(planes[k - 1], job->start + row, width);
                value = low == value ? value : low + (value - low) * weight;
            }
            give(job, result, j, row, width, valid, value);
        }
}

INLINE void average(const Job *job, char *const *planes, Result result, int width) {
    for (size_t j = 0; j < job->made; j++)
        for (size_t row = 0; row < job->rows; row++) {
            double sign = job->sign[row], one = sign * job->wanted[j], other = sign * job->wanted[j + 1];
            double low = one < other ? one : other, high = one < other ? other : one;
            double sum = 0, filled = 0, least = INFINITY, most = -INFINITY, reached = low;
            int32_t k = job->above[(j + (one > other)) * TILE + row] - 1, first = 0, last = job->levels - 1;
            bool extended = is_extended(job, row), is_whole = true;
            if (extended) first = job->first[row], last = job->last[row];
            for (k = k < first ? first : k > last ? last : k; sign && k <= last; k++) {
                double bottom = extended && k == first ? low : height_at(job, k, row);
                double top = extended && k == last ? high : height_at(job, k + 1, row);
                if (bottom >= high) break;
                bottom = bottom > low ? bottom : low, top = top < high ? top : high;
                if (top <= bottom || !is_valid(job, k, row)) continue;
                double value = load(planes[k], job->start + row, width);
                sum += (top - bottom) * value, filled += top - bottom;
                least = value < least ? value : least, most = value > most ? value : most;
                is_whole &= bottom == reached, reached = top;
            }
            double mean = sum / filled, share = filled ? filled / (high - low) : 0;
            /* Round-off takes no mean past all its terms, and leaves no gap in a whole layer. */
            give(job, result, j, row, width, filled > 0, mean < least ? least : mean > most ? most : mean);
            share = filled && (share > 1 || (is_whole && reached == high)) ? 1 : share;
            result.shares[j * job->piece.head.rows + job->start + row] = share;
        }
}

static void run(Job *job, const Field *fields, const Result *results, size_t count) {
    for (job->start = 0; job->start < job->piece.head.rows; job->start += TILE) {
        size_t left = job->piece.head.rows - job->start;
        job->rows = left < TILE ? left : TILE;
        load_heights(job);
        search(job);
        for (size_t f = 0; f < count; f++) {
            char *const *planes = job->piece.values + fields[f].first;
            bool wide = job->piece.planes[fields[f].first].width == 8;
            load_validity(job, fields[f]);
            if (job->layers) wide ? average(job, planes, results[f], 8) : average(job, planes, results[f], 4);
            else wide ? interpolate(job, planes, results[f], 8) : interpolate(job, planes, results[f], 4);
        }
    }
}

static bool has_field(const Block *piece, int32_t first, size_t levels) {
    if (first < 0 || first + levels > piece->head.planes) return refuse("a piece lacks a field");
    for (size_t k = 1; k < levels; k++)
        if (piece->planes[first + k].width != piece->planes[first].width) return refuse("a field's levels differ");
    return true;
}

static bool open_job(Job *job, PyObject *piece, size_t fixed) {
    job->heights = job->levels + job->layers, job->made = job->bounds - job->layers;
    if (!open_block(&job->arena, piece, &job->piece)) return false;
    if (job->piece.head.mask_width != 1 || !job->levels || job->levels > MAX_PLANES ||
        job->bounds <= (size_t)job->layers || (job->along < 0 && fixed != job->heights))
        return refuse("these are not a piece and its levels");
    return (job->along < 0 || has_field(&job->piece, job->along, job->heights)) &&
           (job->height = borrow(&job->arena, job->heights * TILE * sizeof(double))) &&
           (job->weight = borrow(&job->arena, job->bounds * TILE * sizeof(double))) &&
           (job->above = borrow(&job->arena, job->bounds * TILE * sizeof(int32_t))) &&
           (job->valid = borrow(&job->arena, job->levels * TILE));
}

static void *add_array(PyObject *list, size_t levels, size_t rows, int type) {
    PyObject *array = PyArray_SimpleNew(2, ((npy_intp[]){levels, rows}), type);
    bool is_added = array && !PyList_Append(list, array);
    Py_XDECREF(array);
    return is_added ? PyArray_DATA((PyArrayObject *)array) : NULL;
}

static bool add_result(Job *job, Field field, PyObject *list, Result *result) {
    const Block *piece = &job->piece;
    if (!has_field(piece, field.first, job->levels) ||
        (field.partner >= 0 && !has_field(piece, field.partner, job->levels)))
        return false;
    int type = piece->planes[field.first].width == 8 ? NPY_FLOAT64 : NPY_FLOAT32;
    return (result->values = add_array(list, job->made, piece->head.rows, type)) &&
           (result->valid = add_array(list, job->made, piece->head.rows, NPY_UINT8)) &&
           (result->shares = add_array(list, job->layers ? job->made : 0, piece->head.rows, NPY_FLOAT64));
}

static PyObject *py_to_levels(PyObject *module, PyObject *args) {
    Room room;
    Job job = {.arena = ON_STACK(room)};
    PyObject *piece, *list = NULL;
    const Field *fields;
    Result *results;
    Py_ssize_t length, levels, fixed, wanted;
    if (!PyArg_ParseTuple(args, "Oy#niy#y#pp", &piece, &fields, &length, &levels, &job.along, &job.fixed,
                          &fixed, &job.wanted, &wanted, &job.layers, &job.extend))
        return NULL;
    size_t count = length / sizeof(Field);
    job.levels = levels, job.bounds = wanted / sizeof(double);
    bool is_ready = open_job(&job, piece, fixed / sizeof(double)) &&
                    (results = borrow(&job.arena, count * sizeof(Result))) && (list = PyList_New(0));
    for (size_t f = 0; is_ready && f < count; f++) is_ready = add_result(&job, fields[f], list, results + f);
    if (is_ready) {
        Py_BEGIN_ALLOW_THREADS
        run(&job, fields, results, count);
        Py_END_ALLOW_THREADS
    } else Py_CLEAR(list);
    release(&job.arena);
    return list;
}

static PyMethodDef methods[] = {{"to_levels", py_to_levels, METH_VARARGS, NULL}, {NULL}};

static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_columns", NULL, -1, methods};

PyMODINIT_FUNC PyInit__columns(void) {
    import_array();
    return PyModule_Create(&definition);
}
