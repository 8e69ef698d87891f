/* The inner loops of search.py. */

#include "sphere.h"

typedef struct { Vec low, high; } Box;

static inline int meet(const Box *a, const Box *b) {
    return (a->low.x <= b->high.x) & (b->low.x <= a->high.x) & (a->low.y <= b->high.y) &
           (b->low.y <= a->high.y) & (a->low.z <= b->high.z) & (b->low.z <= a->high.z);
}

static inline double extent(const Box *b) { return dot(sub(b->high, b->low), (Vec){1, 1, 1}); }

/* Neighbours in a grid's order are usually neighbours in space, so they go down together. */
#define TOGETHER 16

/* Notes (query, leaf) for the boxes that meet. Node i of the tree has children 2i and 2i + 1. */
static void visit(const Box *tree, int64_t leaves, const Box *queries, int64_t first, int64_t end,
                  List *pairs) {
    Box all = queries[first];
    double largest = 0;
    for (const Box *q = queries + first; q < queries + end; q++) {
        all.low = (Vec){lesser(all.low.x, q->low.x), lesser(all.low.y, q->low.y),
                        lesser(all.low.z, q->low.z)};
        all.high = (Vec){greater(all.high.x, q->high.x), greater(all.high.y, q->high.y),
                         greater(all.high.z, q->high.z)};
        largest = greater(largest, extent(q));
    }
    if (end - first > 1 && !(extent(&all) <= largest * (end - first))) {
        visit(tree, leaves, queries, first, (first + end) / 2, pairs);
        visit(tree, leaves, queries, (first + end) / 2, end, pairs);
        return;
    }
    int64_t stack[128];
    stack[0] = 1;
    for (int depth = 1; depth;) {
        int64_t node = stack[--depth];
        if (!meet(tree + node, &all)) continue;
        if (node < leaves) stack[depth++] = 2 * node + 1, stack[depth++] = 2 * node;
        else for (int64_t q = first; q < end; q++)
            if (meet(tree + node, queries + q))
                append(pairs, (int64_t[]){q, node - leaves}, 2 * sizeof(int64_t));
    }
}

static PyObject *descend(PyObject *self, PyObject *args) {
    Py_buffer b[2];
    if (!PyArg_ParseTuple(args, "y*y*", b, b + 1)) return NULL;
    const Box *tree = b[0].buf, *queries = b[1].buf;
    int64_t leaves = COUNT(b[0], Box) / 2, count = COUNT(b[1], Box);
    List pairs = {0};
    Py_BEGIN_ALLOW_THREADS
    for (int64_t q = 0; leaves && q < count; q += TOGETHER)
        visit(tree, leaves, queries, q, q + TOGETHER < count ? q + TOGETHER : count, &pairs);
    Py_END_ALLOW_THREADS
    return as_bytes(&pairs, finish(1, b, 2));
}

/* Off-centre, so that the equator and the main meridians do not lie on the cubes' faces. */
static inline uint64_t cube(double coordinate, double per_unit) {
    return (uint64_t)(int64_t)((coordinate + 2) * per_unit + 0.37);
}

static inline uint64_t slot(uint64_t x, uint64_t y, uint64_t z, int bits) {
    return (x * 0x9E3779B97F4A7C15u + y * 0xC2B2AE3D27D4EB4Fu + z * 0x165667B19E3779F9u) *
               0xD6E8FEB86659FD93u >> (64 - bits);
}

/* Hashes points by the small cube that they are in. Only the first at each place is entered. */
static void match(const Vec *at, const double *tolerance, int64_t *first, int32_t n,
                  int32_t *table, int bits) {
    double widest = 1e-15;
    for (int32_t i = 0; i < n; i++) widest = greater(widest, tolerance[i]);
    double per_unit = 1 / (64 * widest);
    uint64_t last = ((uint64_t)1 << bits) - 1;
#define HOME(p) slot(cube((p).x, per_unit), cube((p).y, per_unit), cube((p).z, per_unit), bits)
    for (int32_t i = 0; i < n; i++) {
        if (i + 16 < n) __builtin_prefetch(table + HOME(at[i + 16]));
        Vec p = at[i];
        double t = tolerance[i];
        first[i] = i;
        if (!(t > 0 && dot(p, p) < 2)) continue;
        for (uint64_t x = cube(p.x - t, per_unit); x <= cube(p.x + t, per_unit); x++)
            for (uint64_t y = cube(p.y - t, per_unit); y <= cube(p.y + t, per_unit); y++)
                for (uint64_t z = cube(p.z - t, per_unit); z <= cube(p.z + t, per_unit); z++)
                    for (uint64_t s = slot(x, y, z, bits); table[s]; s = (s + 1) & last) {
                        int32_t j = table[s] - 1;
                        if (j < first[i] && norm(sub(at[j], p)) <= lesser(t, tolerance[j]))
                            first[i] = j;
                    }
        if (first[i] < i) continue;
        uint64_t s = HOME(p);
        while (table[s]) s = (s + 1) & last;
        table[s] = i + 1;
    }
}

static PyObject *coincide(PyObject *self, PyObject *args) {
    Py_buffer b[3];
    if (!PyArg_ParseTuple(args, "y*y*w*", b, b + 1, b + 2)) return NULL;
    Py_ssize_t n = COUNT(b[0], Vec);
    int fits = n < INT32_MAX - 16 && COUNT(b[1], double) == n && COUNT(b[2], int64_t) == n, bits = 2;
    while (((Py_ssize_t)1 << bits) < 4 * n) bits++;
    int32_t *table = calloc((size_t)1 << bits, sizeof *table);
    Py_BEGIN_ALLOW_THREADS
    if (fits && table) match(b[0].buf, b[1].buf, b[2].buf, n, table, bits);
    Py_END_ALLOW_THREADS
    PyObject *done = finish(fits, b, 3);
    if (done && !table) Py_SETREF(done, PyErr_NoMemory());
    free(table);
    return done;
}

static PyMethodDef methods[] = {
    {"descend", descend, METH_VARARGS},
    {"coincide", coincide, METH_VARARGS},
    {NULL},
};
static PyModuleDef module = {PyModuleDef_HEAD_INIT, "_search", NULL, 0, methods};
PyMODINIT_FUNC PyInit__search(void) { return PyModuleDef_Init(&module); }
