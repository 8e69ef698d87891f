/* The area, and if wanted the moment, of overlaps between cells. */

#include "../grids/sphere.h"

#define ON_THE_EDGE 1e-15

/* As clipping.OVERLAP. Without moments, records end before that field. */
typedef struct { int64_t first, second; double area; Vec moment; } Overlap;
typedef struct { List list; int moments; } Overlaps;

static void record(Overlaps *found, Overlap overlap) {
    append(&found->list, &overlap, found->moments ? sizeof overlap : offsetof(Overlap, moment));
}

/* Keeps what is on n's side of the great circle through `on` (Sutherland and Hodgman's method).
 * A concave polygon may fall into parts, which stay joined by edges of no area. The result is p
 * itself if nothing is cut off, or else the one of the two `spare` polygons that p is not. */
static const Polygon *cut(const Polygon *p, Vec n, Vec on, Polygon *spare, Overlaps *found) {
    double height[CAPACITY];
    int above = 0, below = 0;
    for (int i = 0; i < p->n; i++) {
        height[i] = dot(n, sub(p->at[i], on));
        if (fabs(height[i]) <= ON_THE_EDGE) height[i] = 0;
        above += height[i] > 0;
        below += height[i] < 0;
    }
    if (!below) return p;
    Polygon *kept = spare + (p == spare);
    kept->n = 0;
    if (p->n > CAPACITY / 2) found->list.failed = 1;
    else for (int i = 0; above && i < p->n; i++) {
        double here = height[i], next = height[i + 1 < p->n ? i + 1 : 0];
        if (here >= 0) kept->at[kept->n++] = p->at[i];
        if (here * next < 0) {
            Vec step = scale(sub(after(p, i), p->at[i]), here / (here - next));
            kept->at[kept->n++] = unit(add(p->at[i], step));
        }
    }
    return kept;
}

/* ---- Polygons against polygons ---- */

/* A polygon to clip with. If it is not convex, each triangle of a fan clips, with its sign. */
typedef struct { Polygon shape; Vec inward[MAX_CORNERS]; int convex; } Window;

static void open_window(Window *w) {
    const Polygon *p = &w->shape;
    w->convex = 1;
    for (int i = 0; i < p->n; i++) {
        w->inward[i] = unit(normal(p->at[i], after(p, i)));
        for (int j = 0; j < p->n; j++)
            w->convex &= dot(w->inward[i], sub(p->at[j], p->at[i])) >= -ON_THE_EDGE;
    }
}

/* Adds the part of p that is inside a window to `sum`, and returns that part's perimeter. */
static double clip(const Polygon *p, const Window *w, double sign, Overlap *sum, Overlaps *found) {
    Polygon spare[2];
    for (int i = 0; i < w->shape.n && p->n; i++)
        p = cut(p, w->inward[i], w->shape.at[i], spare, found);
    sum->area += sign * area_of(p);
    if (found->moments) sum->moment = add(sum->moment, scale(moment_of(p), sign));
    return perimeter_of(p);
}

static void overlap_polygons(const Polygon *p, const Window *w, Overlap sum, Overlaps *found) {
    const Vec *at = w->shape.at;
    double perimeter = 0;
    if (w->convex) perimeter = clip(p, w, 1, &sum, found);
    else if (p->n == w->shape.n && !memcmp(p->at, at, p->n * sizeof *at))
        sum.area = area_of(p), sum.moment = moment_of(p); /* so that equal grids copy exactly */
    else for (int i = 2; i < w->shape.n; i++) {
        Window part;
        Vec corners[] = {at[0], at[i - 1], at[i]};
        if (load(&part.shape, corners, 3) <= 0 || part.shape.n < 3) continue;
        open_window(&part);
        perimeter += clip(p, &part, copysign(1, triangle_area(at[0], at[i - 1], at[i])), &sum, found);
    }
    if (!is_sliver(sum.area, perimeter)) record(found, sum);
}

static double width_of(const Polygon *p) { return 4 * area_of(p) / perimeter_of(p); }

/* A polygon's corners as given, and for each whether it came from 32-bit numbers. */
typedef struct { const Vec *at; const char *rounded; int n; } Given;

static int is_rounded(Vec corner, Given given) {
    for (int i = 0; i < given.n; i++)
        if (given.rounded[i] && is_same(given.at[i], corner)) return 1;
    return 0;
}

/* The window, with each corner on any of p's from which only rounding parts it: see edges.onto.
 * The result is w itself, or else `moved`. */
static const Window *onto(const Window *w, Given ours, const Polygon *p, Given theirs,
                          double rounding, Window *moved) {
    if (!memchr(ours.rounded, 1, ours.n) && !memchr(theirs.rounded, 1, theirs.n)) return w;
    Vec corners[MAX_CORNERS];
    int moves = 0;
    for (int i = 0; i < w->shape.n; i++) {
        Vec nearest = corners[i] = w->shape.at[i];
        double least = INFINITY;
        for (int j = 0; j < p->n; j++) {
            Vec step = sub(p->at[j], corners[i]);
            if (dot(step, step) < least) least = dot(step, step), nearest = p->at[j];
        }
        double apart = sqrt(least);
        if (apart > ROUND_OFF * RADIAN && apart <= rounding * RADIAN &&
            (is_rounded(corners[i], ours) || is_rounded(nearest, theirs)) &&
            apart <= lesser(width_of(p), width_of(&w->shape)) / 4)
            corners[i] = nearest, moves++;
    }
    if (!moves) return w;
    load(&moved->shape, corners, w->shape.n);
    open_window(moved);
    return moved;
}

static PyObject *polygons(PyObject *self, PyObject *args) {
    Py_buffer b[6];
    int k, m;
    double rounding;
    Overlaps found = {0};
    if (!PyArg_ParseTuple(args, "y*iy*y*y*iy*y*pd", b, &k, b + 4, b + 2, b + 1, &m, b + 5, b + 3,
                          &found.moments, &rounding))
        return NULL;
    const Vec *subjects = b[0].buf, *windows = b[1].buf;
    const int64_t *first = b[2].buf, *second = b[3].buf;
    int fits = k > 0 && k <= MAX_CORNERS && m > 0 && m <= MAX_CORNERS && b[2].len == b[3].len &&
               b[4].len == COUNT(b[0], Vec) && b[5].len == COUNT(b[1], Vec);
    Py_BEGIN_ALLOW_THREADS
    Polygon subject;
    Window window, moved;
    for (Py_ssize_t i = 0; fits && i < COUNT(b[2], int64_t); i++) {
        fits = first[i] >= 0 && first[i] < COUNT(b[0], Vec) / k && second[i] >= 0 &&
               second[i] < COUNT(b[1], Vec) / m;
        if (!fits) break;
        Given theirs = {subjects + first[i] * k, (const char *)b[4].buf + first[i] * k, k};
        Given ours = {windows + second[i] * m, (const char *)b[5].buf + second[i] * m, m};
        if (!i || first[i] != first[i - 1]) load(&subject, theirs.at, k);
        if (!i || second[i] != second[i - 1]) {
            load(&window.shape, ours.at, m);
            open_window(&window);
        }
        const Window *fitted = onto(&window, ours, &subject, theirs, rounding, &moved);
        overlap_polygons(&subject, fitted, (Overlap){first[i], second[i]}, &found);
    }
    Py_END_ALLOW_THREADS
    return as_bytes(&found.list, finish(fits, b, 6));
}

/* ---- Polygons against a rectilinear grid ----
 *
 * Meridians are great circles, so columns are cut out as above. Circles of latitude are never cut
 * along. Instead, the area north of one is an integral round the polygon in which whatever is south
 * of the circle is moved up onto it. The integrand is continuous, so an edge that grazes the circle
 * is no special case, and neither is a pole. */

typedef struct { double z, radius, depth; } Parallel; /* depth is 1 - z, to full precision */

static void add_northern_arc(Overlap *sum, Vec a, Vec b, int moments) {
    sum->area += 2 * angle(normal(a, b).z, 1 + dot(a, b) + a.z + b.z);
    if (moments) sum->moment = add(sum->moment, edge_moment(a, b));
}

static void add_southern_arc(Overlap *sum, Vec a, Vec b, Parallel c, int moments) {
    double sweep = angle(normal(a, b).z, a.x * b.x + a.y * b.y);
    sum->area += c.depth * sweep;
    if (!moments) return;
    a.z = b.z = 0;
    Vec step = scale(sub(unit(b), unit(a)), c.z * c.radius / 2);
    sum->moment = add(sum->moment, (Vec){-step.y, step.x, c.radius * c.radius * sweep / 2});
}

/* Splits an edge where it meets the circle, which is at the roots of a quadratic. */
static void add_edge(Overlap *sum, Vec a, Vec b, Parallel c, int moments) {
    Vec n = normal(a, b), from = a;
    double sine = norm(n);
    if (sine == 0) return;
    Vec along = scale(cross(n, a), 1 / sine);
    double depth = a.z > 0 ? (a.x * a.x + a.y * a.y) / (1 + a.z) : 1 - a.z;
    /* With t = tan(half the angle from a), the height above the circle has the sign of: */
    double q2 = -(a.z + c.z), q1 = along.z, q0 = c.depth - depth; /* q2 t^2 + 2 q1 t + q0 */
    double end = sine / (1 + dot(a, b)), stops[3], begin = 0, square = q1 * q1 - q2 * q0;
    int count = 0;
    if (square > 0) {
        double q = -(q1 + copysign(sqrt(square), q1)), one = q / q2, other = q0 / q;
        double roots[] = {lesser(one, other), greater(one, other)};
        for (int i = 0; i < 2; i++)
            if (roots[i] > 0 && roots[i] < end) stops[count++] = roots[i];
    }
    stops[count++] = end;
    for (int i = 0; i < count; i++) {
        double t = stops[i], middle = (begin + t) / 2;
        Vec to = i == count - 1 ? b : add(a, scale(sub(along, scale(a, t)), 2 * t / (1 + t * t)));
        if ((q2 * middle + 2 * q1) * middle + q0 > 0) add_northern_arc(sum, from, to, moments);
        else add_southern_arc(sum, from, to, c, moments);
        from = to;
        begin = t;
    }
}

static Overlap north_of(const Polygon *p, double lat, int moments) {
    Vec up = turn(lat);
    Parallel circle = {up.y, up.x, up.y > 0 ? up.x * up.x / (1 + up.y) : 1 - up.y};
    Overlap sum = {0};
    for (int i = 0; i < p->n; i++) add_edge(&sum, p->at[i], after(p, i), circle, moments);
    return sum;
}

/* Columns are ascending and at most 90 degrees wide. `lat` holds rows + 1 ascending edges. */
typedef struct { const double *west, *east, *lat; int64_t columns, rows; } Lattice;

/* How many of the ascending values are at most x. */
static int64_t rank_of(double x, const double *values, int64_t count) {
    int64_t low = 0;
    for (; count > 1; count -= count / 2)
        low += values[low + count / 2 - 1] <= x ? count / 2 : 0;
    return low + (count && values[low] <= x);
}

static Vec overturn(Vec v) { return (Vec){v.x, -v.y, -v.z}; }

/* Shares a polygon's part in one column among the rows. Southern ones are turned to the north. */
static void share_rows(const Polygon *part, Overlap whole, const Measure *m, const Lattice *grid,
                       Overlaps *found) {
    double south = m->south + ROUND_OFF, north = m->north - ROUND_OFF;
    int64_t low = rank_of(south, grid->lat + 1, grid->rows);
    int64_t high = rank_of(north, grid->lat, grid->rows);
    int southern = south + north < 0;
    Polygon turned;
    if (southern) {
        turned.n = part->n;
        for (int i = 0; i < part->n; i++) turned.at[i] = overturn(part->at[i]);
        part = &turned;
    }
    double noise = ON_THE_EDGE * perimeter_of(part);
    Overlap before = {0};
    for (int64_t step = 0; low < high && step <= high - low; step++) {
        int64_t edge = southern ? low + step : high - step; /* away from the nearer pole */
        double lat = grid->lat[edge];
        Overlap poleward = {0};
        if (south < lat && lat < north) {
            poleward = north_of(part, southern ? -lat : lat, found->moments);
            if (southern) poleward.moment = overturn(poleward.moment);
        } else if (step) poleward = whole;
        if (step && poleward.area - before.area > noise)
            record(found, (Overlap){whole.first, (edge - southern) * grid->columns + whole.second,
                                    poleward.area - before.area, sub(poleward.moment, before.moment)});
        before = poleward;
    }
}

static void share_column(const Polygon *p, int64_t cell, int64_t column, double west, double east,
                         const Measure *m, const Lattice *grid, Overlaps *found) {
    Polygon spare[2];
    const Polygon *part = p;
    const Vec origin = {0, 0, 0};
    if (west < grid->west[column]) {
        Vec edge = turn(grid->west[column]);
        part = cut(part, (Vec){-edge.y, edge.x, 0}, origin, spare, found);
    }
    if (east > grid->east[column]) {
        Vec edge = turn(grid->east[column]);
        part = cut(part, (Vec){edge.y, -edge.x, 0}, origin, spare, found);
    }
    Overlap whole = {cell, column, m->area, m->moment};
    if (part != p) {
        whole.area = area_of(part);
        if (is_sliver(whole.area, perimeter_of(part))) return;
        if (found->moments) whole.moment = moment_of(part);
    }
    share_rows(part, whole, m, grid, found);
}

static void share(const Polygon *p, int64_t cell, const Measure *m, const Lattice *grid,
                  Overlaps *found) {
    if (!(m->east - m->west < 180)) {
        for (int64_t column = 0; column < grid->columns; column++)
            share_column(p, cell, column, -INFINITY, INFINITY, m, grid, found);
        return;
    }
    double turns = ceil((grid->west[0] - m->east) / 360);
    for (int i = 0; i < 5 && m->west + 360 * turns < grid->east[grid->columns - 1]; i++, turns++) {
        double west = m->west + 360 * turns + ROUND_OFF, east = m->east + 360 * turns - ROUND_OFF;
        int64_t column = rank_of(west, grid->east, grid->columns);
        for (; column < grid->columns && grid->west[column] < east; column++)
            share_column(p, cell, column, west, east, m, grid, found);
    }
}

static PyObject *lattice(PyObject *self, PyObject *args) {
    Py_buffer b[5];
    int k;
    Overlaps found = {0};
    if (!PyArg_ParseTuple(args, "y*iy*y*y*y*p", b, &k, b + 1, b + 2, b + 3, b + 4, &found.moments))
        return NULL;
    Lattice grid = {b[2].buf, b[3].buf, b[4].buf, COUNT(b[2], double), COUNT(b[4], double) - 1};
    Py_ssize_t n = COUNT(b[1], Measure);
    int fits = k > 0 && k <= MAX_CORNERS && COUNT(b[0], Vec) == n * k && b[2].len == b[3].len &&
               grid.columns > 0 && grid.rows > 0;
    Py_BEGIN_ALLOW_THREADS
    for (Py_ssize_t i = 0; fits && i < n; i++) {
        Polygon p;
        load(&p, (const Vec *)b[0].buf + i * k, k);
        share(&p, i, (const Measure *)b[1].buf + i, &grid, &found);
    }
    Py_END_ALLOW_THREADS
    return as_bytes(&found.list, finish(fits, b, 5));
}

/* Pairs of a polygon and a box of west, east, south and north, numbered on from `first`. */
static PyObject *boxes(PyObject *self, PyObject *args) {
    Py_buffer b[3];
    int k;
    Py_ssize_t first;
    Overlaps found = {0};
    if (!PyArg_ParseTuple(args, "y*iy*y*np", b, &k, b + 1, b + 2, &first, &found.moments))
        return NULL;
    Py_ssize_t n = COUNT(b[1], Measure);
    int fits = k > 0 && k <= MAX_CORNERS && COUNT(b[0], Vec) == n * k &&
               COUNT(b[2], double) == 4 * n;
    Py_BEGIN_ALLOW_THREADS
    for (Py_ssize_t i = 0; fits && i < n; i++) {
        Polygon p;
        load(&p, (const Vec *)b[0].buf + i * k, k);
        const double *box = (const double *)b[2].buf + 4 * i;
        Lattice one = {box, box + 1, box + 2, 1, 1};
        share(&p, first + i, (const Measure *)b[1].buf + i, &one, &found);
    }
    Py_END_ALLOW_THREADS
    return as_bytes(&found.list, finish(fits, b, 3));
}

static PyMethodDef methods[] = {
    {"polygons", polygons, METH_VARARGS},
    {"lattice", lattice, METH_VARARGS},
    {"boxes", boxes, METH_VARARGS},
    {NULL},
};
static PyModuleDef module = {PyModuleDef_HEAD_INIT, "_clip", NULL, 0, methods};
PyMODINIT_FUNC PyInit__clip(void) { return PyModuleDef_Init(&module); }
