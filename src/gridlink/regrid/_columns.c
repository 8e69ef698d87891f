/* Takes each column of a piece to other levels: by linear interpolation, or as means of layers.
 *
 * A piece lies plane by plane, so the columns are done a tile at a time, which stays in the cache.
 * A column that falls is mirrored, together with the wanted levels, so that every column rises.
 */
#include <math.h>

#include "block.h"

enum { TILE = 520 }; /* With a power of two, a column's levels would all fall in one set of the cache. */

typedef struct {
    int32_t first;   /* its first plane */
    int32_t partner; /* that of the other component of its vector, or -1 */
} Field;

typedef struct {
    char *values;
    uint8_t *valid;
    double *shares; /* of layers only */
} Result;

/* What a tile's columns have so far of one wanted layer. */
typedef struct {
    double low[TILE], high[TILE];  /* its bounds, times the sign */
    double first[TILE], last[TILE]; /* the levels that `extend` prolongs, or else none of them */
    double sum[TILE], filled[TILE], empty[TILE], least[TILE], most[TILE];
    int64_t valid[TILE]; /* at the present level; as wide as the rest, so that they vectorise */
} Layer;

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
    double *height;        /* [height][row], times the sign */
    double sign[TILE];     /* 1 if the column rises, -1 if it falls, 0 if it is invalid */
    int32_t *above;        /* [wanted][row]: the first height that is not below it */
    double *weight;        /* [wanted][row]: that height's; 1 if it is on it, or NaN outside */
    /* Of its present field: */
    uint8_t *valid;        /* [level][row], if it has gaps */
    bool has_gaps;
    int32_t first[TILE], last[TILE]; /* its valid levels, which `extend` prolongs */
    Layer *layer;
} Job;

INLINE double height_at(const Job *job, size_t k, size_t row) {
    return job->height[k * TILE + row];
}

INLINE void prefetch(const char *tile, int width) {
    for (int at = 0; at < TILE * width; at += LINE) __builtin_prefetch(tile + at);
}

/* An edge in single precision that is a wanted bound, rounded, stands for that bound. */
INLINE void undo_rounding(const Job *job, double *restrict edges) {
    for (size_t j = 0; j < job->bounds; j++) {
        double wanted = job->wanted[j], rounded = (float)wanted;
        for (size_t row = 0, rows = (rounded != wanted) * job->rows; row < rows; row++)
            edges[row] = edges[row] == rounded ? wanted : edges[row];
    }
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
            if (k + 1 < job->heights) prefetch(piece->values[job->along + k + 1] + job->start * plane.width, plane.width);
            if (plane.width == 8) memcpy(now, values, rows * 8);
            else for (size_t row = 0; row < rows; row++) now[row] = load(values, row, 4);
            if (plane.width == 4 && job->layers) undo_rounding(job, now);
            for (size_t row = 0; mask && row < rows; row++) now[row] = mask[job->start + row] ? now[row] : NAN;
        }
        for (size_t row = 0; row < rows; row++) {
            rises[row] &= now[row] >= before[row];
            falls[row] &= now[row] <= before[row];
        }
    }
    const double *top = job->height + (job->heights - 1) * TILE;
    bool all_rise = true;
    for (size_t row = 0; row < rows; row++) {
        double sign = job->heights == 1 ? 1 : rises[row] - falls[row];
        job->sign[row] = isfinite(job->height[row]) && isfinite(top[row]) ? sign : 0;
        all_rise &= job->sign[row] == 1;
    }
    for (size_t k = 0; !all_rise && k < job->heights; k++)
        for (size_t row = 0; row < rows; row++) job->height[k * TILE + row] *= job->sign[row];
}

/* Bisects all the tile's columns in step, so that no branch depends on the terrain. */
VECTORISED static void search(Job *job) {
    bool is_single = job->along >= 0 && job->piece.planes[job->along].width == 4;
    size_t rows = job->rows;
    int32_t count = job->heights;
    double goal[TILE];
    for (size_t j = 0; j < job->bounds; j++) {
        double wanted = job->wanted[j], rounded = is_single && !job->layers ? (float)wanted : wanted;
        int32_t *restrict above = job->above + j * TILE;
        for (size_t row = 0; row < rows; row++) goal[row] = job->sign[row] * rounded, above[row] = 0;
        for (int32_t left = count, half; left; left = left > 1 ? left - half : 0) {
            half = left > 1 ? left / 2 : 1;
            for (size_t row = 0; row < rows; row++)
                above[row] += half & -(height_at(job, above[row] + half - 1, row) < goal[row]);
        }
        for (size_t row = 0; !job->layers && row < rows; row++) {
            int32_t k = above[row] - (above[row] == count);
            double high = height_at(job, k, row), low = height_at(job, k - (k > 0), row);
            double weight = (job->sign[row] * wanted - low) / (high - low);
            weight = high == goal[row] ? 1 : k && high > goal[row] ? weight : NAN;
            job->weight[j * TILE + row] = job->sign[row] ? weight : NAN;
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
            int32_t k = job->above[j * TILE + row], next = job->above[(j + (j + 1 < job->made)) * TILE + row];
            /* The hardware cannot foresee which planes the next level takes. */
            __builtin_prefetch(planes[next - (next > 0)] + (job->start + row) * width);
            __builtin_prefetch(planes[next - (next == (int32_t)job->levels)] + (job->start + row) * width);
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

/* The value or 0, with no branch. */
INLINE double only_if(int64_t counts, double value) {
    union { double value; int64_t bits; } term = {value};
    term.bits &= -counts;
    return term.value;
}

INLINE void add_level(const Job *job, Layer *restrict layer, int32_t k, const char *values, int width) {
    const uint8_t *valid = job->valid + k * TILE;
    for (size_t row = 0, rows = job->has_gaps * job->rows; row < rows; row++) layer->valid[row] = valid[row];
    const double *bottoms = job->height + k * TILE, *tops = bottoms + TILE;
    for (size_t row = 0, rows = job->rows; row < rows; row++) {
        double low = layer->low[row], high = layer->high[row], bottom = bottoms[row], top = tops[row];
        double first = layer->first[row], last = layer->last[row], value = load(values, row, width);
        bottom = k != first ? bottom : low, top = k != last ? top : high;
        bottom = bottom > low ? bottom : low, top = top < high ? top : high;
        double part = only_if((top > bottom) & (k >= first) & (k <= last), top - bottom);
        double filled = only_if(layer->valid[row], part);
        double least = layer->least[row], most = layer->most[row];
        layer->sum[row] += only_if(filled > 0, filled * value);
        layer->filled[row] += filled, layer->empty[row] += part - filled;
        double counted = filled > 0 ? value : NAN;
        layer->least[row] = counted < least ? counted : least, layer->most[row] = counted > most ? counted : most;
    }
}

/* Round-off takes no mean past all its terms, and leaves no gap in a whole layer. */
INLINE void give_layer(const Job *job, const Layer *layer, Result result, size_t j, int width) {
    for (size_t row = 0; row < job->rows; row++) {
        double low = layer->low[row], high = layer->high[row], filled = layer->filled[row];
        double mean = layer->sum[row] / filled, share = filled ? filled / (high - low) : 0;
        mean = mean < layer->least[row] ? layer->least[row] : mean > layer->most[row] ? layer->most[row] : mean;
        bool reaches = height_at(job, 0, row) <= low && height_at(job, job->levels, row) >= high;
        bool is_whole = filled && !layer->empty[row] && (reaches || is_extended(job, row));
        give(job, result, j, row, width, filled > 0, mean);
        result.shares[j * job->piece.head.rows + job->start + row] = is_whole || share > 1 ? 1 : share;
    }
}

/* Each wanted layer takes, for all the tile's columns at once, the levels that any has in it. */
INLINE void average(const Job *job, char *const *planes, Result result, int width) {
    Layer *layer = job->layer;
    int32_t levels = job->levels;
    for (size_t j = 0; j < job->made; j++) {
        int32_t begin = levels, end = 0;
        for (size_t row = 0; row < job->rows; row++) {
            double one = job->sign[row] * job->wanted[j], other = job->sign[row] * job->wanted[j + 1];
            int32_t from = job->above[(j + (one > other)) * TILE + row] - 1;
            int32_t to = job->above[(j + (one <= other)) * TILE + row];
            layer->low[row] = one < other ? one : other, layer->high[row] = one < other ? other : one;
            layer->first[row] = -1, layer->last[row] = levels;
            if (is_extended(job, row)) {
                layer->first[row] = job->first[row], layer->last[row] = job->last[row];
                from = from < job->last[row] ? from : job->last[row];
                to = to > job->first[row] ? to : job->first[row] + 1;
            }
            layer->sum[row] = layer->filled[row] = layer->empty[row] = 0;
            layer->least[row] = INFINITY, layer->most[row] = -INFINITY, layer->valid[row] = 1;
            if (job->sign[row]) begin = from < begin ? from : begin, end = to > end ? to : end;
        }
        for (int32_t k = begin < 0 ? 0 : begin; k < end && k < levels; k++) {
            const char *values = planes[k] + job->start * width;
            if (k + 1 < levels) prefetch(planes[k + 1] + job->start * width, width);
            add_level(job, layer, k, values, width);
        }
        give_layer(job, layer, result, j, width);
    }
}

VECTORISED static void run(Job *job, const Field *fields, const Result *results, size_t count) {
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
           (job->layer = borrow(&job->arena, sizeof(Layer))) &&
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
