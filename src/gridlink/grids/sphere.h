/* Polygons with great-circle edges on the unit sphere, for the geometry and clipping modules.
 *
 * Cells are small, so products are taken of differences between corners: that keeps the relative
 * error of an area near epsilon / size instead of epsilon / size^2. */

#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <math.h>
#include <stddef.h>
#include <stdint.h>

#define MAX_CORNERS 64
#define CAPACITY 1024 /* Clipping adds corners. */
#define RADIAN (M_PI / 180)
#define ROUND_OFF 1e-10 /* degrees, as in edges.py */

typedef struct { double x, y, z; } Vec;
typedef struct { int n; Vec at[CAPACITY]; } Polygon;

/* One row of polygons.Measures. Angles are in degrees. */
typedef struct {
    double area;
    Vec moment;
    double west, east, south, north, diameter;
} Measure;

static inline Vec add(Vec a, Vec b) { return (Vec){a.x + b.x, a.y + b.y, a.z + b.z}; }
static inline Vec sub(Vec a, Vec b) { return (Vec){a.x - b.x, a.y - b.y, a.z - b.z}; }
static inline Vec scale(Vec a, double s) { return (Vec){a.x * s, a.y * s, a.z * s}; }
static inline double dot(Vec a, Vec b) { return a.x * b.x + a.y * b.y + a.z * b.z; }
static inline double norm(Vec a) { return sqrt(dot(a, a)); }
static inline Vec unit(Vec a) { return scale(a, 1 / norm(a)); }
static inline double lesser(double a, double b) { return a < b ? a : b; }
static inline double greater(double a, double b) { return a > b ? a : b; }

static inline Vec cross(Vec a, Vec b) {
    return (Vec){a.y * b.z - a.z * b.y, a.z * b.x - a.x * b.z, a.x * b.y - a.y * b.x};
}

/* Points to the left of the edge from a to b. Its length is the sine of the edge's. */
static inline Vec normal(Vec a, Vec b) { return cross(a, sub(b, a)); }

static inline Vec after(const Polygon *p, int i) { return p->at[i + 1 < p->n ? i + 1 : 0]; }

/* atan2, but quick for the small angles that nearly all calls have. */
static inline double angle(double y, double x) {
    if (!(fabs(y) < 0.02 * x)) return atan2(y, x);
    double t = y / x, s = t * t;
    return t - t * s * (1. / 3 - s * (1. / 5 - s * (1. / 7 - s * (1. / 9))));
}

/* (cos, sin, 0). Exact at multiples of 90 degrees, and the same after any number of turns. */
static inline Vec turn(double degrees) {
    if (!(fabs(degrees) < 1e9)) return (Vec){NAN, NAN, 0};
    int64_t quarters = (int64_t)(degrees * (1. / 90) + (0x1p30 + 0.5)) - (1 << 30);
    double x = (degrees - 90. * quarters) * RADIAN, u = x * x, v = u * u;
    /* Taylor's series reach full precision within 45 degrees, several times faster than libm. */
    double odd = (1. / 120 - u * (1. / 5040)) + v * (1. / 362880 - u * (1. / 39916800)) +
                 v * v * (1. / 6227020800 - u * (1. / 1307674368000) + v * (1. / 355687428096000));
    double even = (1. / 24 - u * (1. / 720)) + v * (1. / 40320 - u * (1. / 3628800)) +
                  v * v * (1. / 479001600 - u * (1. / 87178291200) + v * (1. / 20922789888000));
    double s = x + x * (v * odd - u * (1. / 6)), c = 1 + (v * even - u / 2);
    switch (quarters & 3) {
    case 0: return (Vec){c, s, 0};
    case 1: return (Vec){-s, c, 0};
    case 2: return (Vec){-c, -s, 0};
    default: return (Vec){s, -c, 0};
    }
}

static inline Vec point(double lon, double lat) {
    Vec round = turn(lon), up = turn(lat);
    return (Vec){round.x * up.x, round.y * up.x, up.y};
}

static inline double triangle_area(Vec a, Vec b, Vec c) {
    double volume = dot(a, cross(sub(b, a), sub(c, a)));
    return 2 * angle(volume, 1 + dot(a, b) + dot(b, c) + dot(c, a));
}

/* Positive if the corners run anticlockwise. */
static inline double area_of(const Polygon *p) {
    double area = 0;
    for (int i = 2; i < p->n; i++) area += triangle_area(p->at[0], p->at[i - 1], p->at[i]);
    return area;
}

static inline double perimeter_of(const Polygon *p) {
    double length = 0;
    for (int i = 0; i < p->n; i++) length += norm(sub(after(p, i), p->at[i]));
    return length;
}

static inline int is_sliver(double area, double perimeter) {
    return area <= ROUND_OFF * RADIAN * perimeter / 2;
}

/* An edge's share of the integral of position over the region on its left, by Stokes' theorem. */
static inline Vec edge_moment(Vec a, Vec b) {
    Vec n = normal(a, b);
    double s = dot(n, n), cosine = dot(a, b);
    if (s < 4e-4 && cosine > 0) /* the series of arcsin(sine) / sine / 2 */
        return scale(n, 0.5 + s * (1. / 12 + s * (3. / 80 + s * (5. / 224 + s * (35. / 2304)))));
    return scale(n, atan2(sqrt(s), cosine) / sqrt(s) / 2);
}

/* The integral of position. For a tiny polygon the edges' shares cancel, but it is flat enough. */
static inline Vec moment_of(const Polygon *p) {
    Vec sum = {0, 0, 0};
    if (perimeter_of(p) > 4e-4)
        for (int i = 0; i < p->n; i++) sum = add(sum, edge_moment(p->at[i], after(p, i)));
    else
        for (int i = 2; i < p->n; i++) {
            Vec a = p->at[0], b = p->at[i - 1], c = p->at[i];
            sum = add(sum, scale(add(a, add(b, c)), triangle_area(a, b, c) / 3));
        }
    return sum;
}

static inline int is_same(Vec a, Vec b) { return dot(sub(a, b), sub(a, b)) < 1e-28; }

/* Takes each corner once and anticlockwise, and returns the area. */
static inline double load(Polygon *p, const Vec *corners, int count) {
    p->n = 0;
    for (int i = 0; i < count; i++)
        if (!p->n || !is_same(corners[i], p->at[p->n - 1])) p->at[p->n++] = corners[i];
    while (p->n > 1 && is_same(p->at[p->n - 1], p->at[0])) p->n--;
    double area = area_of(p);
    if (!(area < 0)) return area;
    for (int i = 1, j = p->n - 1; i < j; i++, j--) {
        Vec swap = p->at[i];
        p->at[i] = p->at[j];
        p->at[j] = swap;
    }
    return area_of(p);
}

/* Arguments are contiguous buffers; these count their items and let them go. */
#define COUNT(buffer, type) ((buffer).len / (Py_ssize_t)sizeof(type))

static inline PyObject *finish(int fits, Py_buffer *buffers, int count) {
    for (int i = 0; i < count; i++) PyBuffer_Release(buffers + i);
    if (fits) Py_RETURN_NONE;
    return PyErr_Format(PyExc_ValueError, "the arrays' sizes do not agree");
}

/* A result of unknown length, which grows while the GIL is released. */
typedef struct { char *data; size_t used, size; int failed; } List;

static inline void append(List *list, const void *item, size_t size) {
    if (list->used + size > list->size) {
        char *larger = realloc(list->data, 2 * list->size + 4096);
        if (!larger) { list->failed = 1; return; }
        list->data = larger;
        list->size = 2 * list->size + 4096;
    }
    memcpy(list->data + list->used, item, size);
    list->used += size;
}

/* The list as bytes, given what `finish` returned. */
static inline PyObject *as_bytes(List *list, PyObject *finished) {
    PyObject *bytes = NULL;
    if (finished)
        bytes = list->failed ? PyErr_NoMemory() : PyBytes_FromStringAndSize(list->data, list->used);
    Py_XDECREF(finished);
    free(list->data);
    return bytes;
}
