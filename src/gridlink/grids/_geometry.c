/* The size, place and soundness of each polygon, and conversions between degrees and vectors. */

#include "sphere.h"

enum { SOUND, NOT_A_PLACE, TOO_LARGE, NO_AREA, TWISTED }; /* as in polygons.py */

static double longest_chord(const Polygon *p) {
    double most = 0;
    for (int i = 1; i < p->n; i++)
        for (int j = 0; j < i; j++) {
            Vec chord = sub(p->at[i], p->at[j]);
            most = greater(most, dot(chord, chord));
        }
    return sqrt(most);
}

static Vec corner_sum(const Polygon *p) {
    Vec sum = {0, 0, 0};
    for (int i = 0; i < p->n; i++) sum = add(sum, p->at[i]);
    return sum;
}

/* Do c and d lie on opposite sides of the edge from a to b, by more than the margin? */
static int straddles(Vec a, Vec b, Vec c, Vec d, double margin) {
    Vec n = normal(a, b);
    double first = dot(n, sub(c, a)), second = dot(n, sub(d, a));
    return first * second < 0 && lesser(fabs(first), fabs(second)) > margin * norm(n);
}

static int fault_of(const Polygon *p, double area) {
    Vec middle = corner_sum(p);
    for (int i = 0; i < p->n; i++)
        if (dot(middle, p->at[i]) < 1e-6) return TOO_LARGE;
    /* Corners that should coincide often cross by a rounding error, which does no harm. */
    double perimeter = perimeter_of(p), margin = area / perimeter / 100 + ROUND_OFF * RADIAN;
    for (int i = 2; i < p->n; i++)
        for (int j = i == p->n - 1; j < i - 1; j++) {
            Vec a = p->at[i], b = after(p, i), c = p->at[j], d = after(p, j);
            if (straddles(a, b, c, d, margin) && straddles(c, d, a, b, margin)) return TWISTED;
        }
    return is_sliver(area, perimeter) ? NO_AREA : SOUND;
}

/* An edge may bulge towards a pole beyond both its ends. */
static void bound_latitudes(Measure *m, const Polygon *p, const double *lat, int count) {
    m->south = m->north = lat[0];
    for (int i = 1; i < count; i++) {
        m->south = lesser(m->south, lat[i]);
        m->north = greater(m->north, lat[i]);
    }
    for (int i = 0; i < p->n; i++) {
        Vec a = p->at[i], b = after(p, i), n = normal(a, b);
        double leaving = cross(n, a).z, arriving = cross(n, b).z;
        if (leaving * arriving >= 0) continue;
        double apex = atan2(hypot(n.x, n.y), fabs(n.z)) / RADIAN;
        if (leaving > 0) m->north = greater(m->north, apex);
        else m->south = lesser(m->south, -apex);
    }
}

/* Follows the corners round. If they go round a pole or an edge crosses it, all longitudes count. */
static void bound_longitudes(Measure *m, const Polygon *p, const double *lon, const double *lat,
                             int count) {
    double here = NAN, longest = 0;
    for (int i = 0; i < count; i++) {
        if (fabs(lat[i]) >= 90) continue;
        if (isnan(here)) here = m->west = m->east = lon[i];
        double next = lon[i];
        if (fabs(next - here) > 180) next -= 360 * round((next - here) / 360);
        longest = greater(longest, fabs(next - here));
        m->west = lesser(m->west, here = next);
        m->east = greater(m->east, here);
    }
    if (m->east - m->west < 179.999) return;
    int first = 0;
    while (fabs(lat[first]) >= 90) first++;
    if (greater(longest, fabs(here - lon[first])) >= 179.999) {
        if (corner_sum(p).z > 0) m->north = 90;
        else m->south = -90;
    }
    m->west = 0;
    m->east = 360;
}

static int measure_one(Measure *m, const double *lon, const double *lat, int count, int checking) {
    Polygon p;
    Vec corners[MAX_CORNERS];
    *m = (Measure){0};
    for (int i = 0; i < count; i++) {
        if (!(fabs(lon[i]) <= 1080 && fabs(lat[i]) <= 90)) return NOT_A_PLACE;
        corners[i] = point(lon[i], lat[i]);
    }
    m->area = load(&p, corners, count);
    if (checking) return fault_of(&p, m->area);
    m->moment = moment_of(&p);
    double chord = longest_chord(&p);
    m->diameter = chord < M_SQRT2 ? 2 * angle(chord, sqrt(4 - chord * chord)) / RADIAN : 180;
    bound_latitudes(m, &p, lat, count);
    bound_longitudes(m, &p, lon, lat, count);
    return SOUND;
}

/* Writes a Measure for each polygon or, if checking, a byte with its fault. */
static PyObject *survey(PyObject *args, int checking) {
    Py_buffer b[3];
    int k;
    if (!PyArg_ParseTuple(args, "y*y*iw*", b, b + 1, &k, b + 2)) return NULL;
    Py_ssize_t n = checking ? b[2].len : COUNT(b[2], Measure);
    int fits = k > 0 && k <= MAX_CORNERS && COUNT(b[0], double) == n * k && b[1].len == b[0].len;
    const double *lon = b[0].buf, *lat = b[1].buf;
    Py_BEGIN_ALLOW_THREADS
    for (Py_ssize_t i = 0; fits && i < n; i++) {
        Measure m;
        int fault = measure_one(&m, lon + i * k, lat + i * k, k, checking);
        if (checking) ((uint8_t *)b[2].buf)[i] = fault;
        else ((Measure *)b[2].buf)[i] = m;
    }
    Py_END_ALLOW_THREADS
    return finish(fits, b, 3);
}

static PyObject *measure(PyObject *self, PyObject *args) { return survey(args, 0); }
static PyObject *faults(PyObject *self, PyObject *args) { return survey(args, 1); }

/* numpy's own functions may round differently from one call to the next, by the arrays' layout. */
static PyObject *convert(PyObject *args, int to_vectors) {
    Py_buffer b[3];
    if (!PyArg_ParseTuple(args, to_vectors ? "y*y*w*" : "w*w*y*", b, b + 1, b + 2)) return NULL;
    Py_ssize_t n = COUNT(b[2], Vec);
    int fits = COUNT(b[0], double) == n && COUNT(b[1], double) == n;
    double *lon = b[0].buf, *lat = b[1].buf;
    Vec *v = b[2].buf;
    Py_BEGIN_ALLOW_THREADS
    for (Py_ssize_t i = 0; fits && i < n; i++)
        if (to_vectors) v[i] = point(lon[i], lat[i]);
        else {
            lon[i] = atan2(v[i].y, v[i].x) / RADIAN;
            lat[i] = atan2(v[i].z, hypot(v[i].x, v[i].y)) / RADIAN;
        }
    Py_END_ALLOW_THREADS
    return finish(fits, b, 3);
}

static PyObject *vectors(PyObject *self, PyObject *args) { return convert(args, 1); }
static PyObject *degrees(PyObject *self, PyObject *args) { return convert(args, 0); }

static PyMethodDef methods[] = {
    {"measure", measure, METH_VARARGS},
    {"faults", faults, METH_VARARGS},
    {"vectors", vectors, METH_VARARGS},
    {"degrees", degrees, METH_VARARGS},
    {NULL},
};
static PyModuleDef module = {PyModuleDef_HEAD_INIT, "_geometry", NULL, 0, methods};
PyMODINIT_FUNC PyInit__geometry(void) { return PyModuleDef_Init(&module); }
