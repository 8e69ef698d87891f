/* The second-order part of a conservative sum: limited slopes, as `rows.Slopes` describes them. */
#include <math.h>

#include "block.h"

typedef struct { double x, y; } Pair;

typedef struct {
    size_t planes, rows, entries, corners;
    const double *values, *counts; /* (planes, rows); a value is a sum over `count` puts */
    const int32_t *starts, *neighbours, *sources;
    const Pair *gradient, *corner, *offset;
    double *out; /* (planes, entries) */
} Slopes;

/* The slope of one row, shrunk so that no corner leaves the range of the row and its neighbours.
 * Next to an invalid or non-finite value there is none, and the cell stays first order. */
INLINE Pair slope_of(const Slopes *slopes, const double *means, size_t row) {
    Pair slope = {0, 0};
    double low = 0, high = 0, down = 0, up = 0;
    for (int32_t k = slopes->starts[row]; k < slopes->starts[row + 1]; k++) {
        double step = means[slopes->neighbours[k]] - means[row];
        slope.x += slopes->gradient[k].x * step;
        slope.y += slopes->gradient[k].y * step;
        low = step < low ? step : low;
        high = step > high ? step : high;
    }
    if (!isfinite(slope.x + slope.y)) return (Pair){0, 0};
    for (size_t k = row * slopes->corners; k < (row + 1) * slopes->corners; k++) {
        double step = slope.x * slopes->corner[k].x + slope.y * slopes->corner[k].y;
        down = step < down ? step : down;
        up = step > up ? step : up;
    }
    double limit = up > high ? high / up : 1;
    if (down < low && low / down < limit) limit = low / down;
    return (Pair){slope.x * limit, slope.y * limit};
}

static void add_slopes(const Slopes *slopes, double steps, double *means, Pair *slope) {
    for (size_t p = 0; p < slopes->planes; p++) {
        const double *values = slopes->values + p * slopes->rows;
        const double *counts = slopes->counts ? slopes->counts + p * slopes->rows : NULL;
        for (size_t row = 0; row < slopes->rows; row++) {
            double count = counts ? counts[row] : steps;
            means[row] = count ? values[row] / count : NAN;
        }
        for (size_t row = 0; row < slopes->rows; row++) {
            double count = counts ? counts[row] : steps;
            Pair found = slope_of(slopes, means, row);
            slope[row] = (Pair){found.x * count, found.y * count};
        }
        double *out = slopes->out + p * slopes->entries;
        for (size_t k = 0; k < slopes->entries; k++) {
            Pair found = slope[slopes->sources[k]];
            double change = found.x * slopes->offset[k].x + found.y * slopes->offset[k].y;
            out[k] = change ? out[k] + change : out[k];
        }
    }
}

static bool all_below(const int32_t *index, size_t count, size_t limit) {
    for (size_t k = 0; k < count; k++)
        if ((uint32_t)index[k] >= limit) return false;
    return true;
}

enum { VALUES, COUNTS, STARTS, NEIGHBOURS, GRADIENT, CORNERS, SOURCES, OFFSETS, OUT, ARRAYS };

static bool run(Arena *arena, PyObject *const *arrays, double steps) {
    void *data[ARRAYS] = {NULL};
    size_t bytes[ARRAYS] = {0};
    for (int k = 0; k < ARRAYS; k++) {
        if (k == COUNTS && arrays[k] == Py_None) continue;
        data[k] = memory_of(arrays[k], k == OUT ? NPY_ARRAY_WRITEABLE : 0, bytes + k);
        if (!data[k]) return false;
    }
    if (bytes[STARTS] < 8 || !bytes[SOURCES]) return true;
    size_t rows = bytes[STARTS] / 4 - 1, entries = bytes[SOURCES] / 4, links = bytes[NEIGHBOURS] / 4;
    Slopes slopes = {bytes[VALUES] / 8 / rows, rows, entries, bytes[CORNERS] / sizeof(Pair) / rows,
                     data[VALUES], data[COUNTS], data[STARTS], data[NEIGHBOURS], data[SOURCES],
                     data[GRADIENT], data[CORNERS], data[OFFSETS], data[OUT]};
    if ((data[COUNTS] && bytes[COUNTS] != bytes[VALUES]) || bytes[GRADIENT] != links * sizeof(Pair) ||
        bytes[OFFSETS] != entries * sizeof(Pair) || bytes[OUT] != slopes.planes * entries * 8 ||
        !all_below(slopes.starts, rows + 1, links + 1) || !all_below(slopes.neighbours, links, rows) ||
        !all_below(slopes.sources, entries, rows))
        return refuse("a stencil does not match its cells");
    double *means = borrow(arena, rows * sizeof(double));
    Pair *slope = borrow(arena, rows * sizeof(Pair));
    if (!means || !slope) return false;
    Py_BEGIN_ALLOW_THREADS
    add_slopes(&slopes, steps, means, slope);
    Py_END_ALLOW_THREADS
    return true;
}

static PyObject *py_add(PyObject *module, PyObject *const *args, Py_ssize_t count) {
    if (count != ARRAYS + 1) return PyErr_Format(PyExc_TypeError, "add takes %d arguments", ARRAYS + 1);
    Arena arena = {0};
    double steps = PyFloat_AsDouble(args[ARRAYS]);
    bool done = !PyErr_Occurred() && run(&arena, args, steps);
    release(&arena);
    return done ? Py_NewRef(Py_None) : NULL;
}

static PyMethodDef methods[] = {{"add", (PyCFunction)py_add, METH_FASTCALL, NULL}, {NULL}};

static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_slopes", NULL, -1, methods};

PyMODINIT_FUNC PyInit__slopes(void) {
    import_array();
    return PyModule_Create(&definition);
}
