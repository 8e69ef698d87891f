/* The public functions. Each one describes its arguments to Python, and copies no array. */
#include "interpreter.h"

#include "fortran.h"

gridlink_array gridlink_dense(const void *first, gridlink_type type, int64_t a, int64_t b,
                              int64_t c, int64_t d) {
    gridlink_array array = {.data = (void *)first, .type = type, .shape = {a, b, c, d}};
    while (array.dims < GRIDLINK_MAX_DIMS && array.shape[array.dims] >= 0) array.dims++;
    int64_t stride = type == GRIDLINK_BOOL                              ? 1
                     : type == GRIDLINK_FLOAT || type == GRIDLINK_INT32 ? 4
                                                                        : 8;
    for (int dim = array.dims - 1; dim >= 0; dim--) {
        array.strides[dim] = stride;
        stride *= array.shape[dim];
    }
    return array;
}

/* Arguments, as the "O&" converters of Py_BuildValue ------------------------------------------ */

/* The bytes of the structure: Python keys its views of the model's memory by them. */
static PyObject *array_of(const gridlink_array *array) {
    if (!array || array->type == GRIDLINK_ABSENT) Py_RETURN_NONE;
    return PyBytes_FromStringAndSize((const char *)array, sizeof *array);
}

/* A handle is a number that is never used twice, so that a stale copy of one is refused. */
static PyObject *handle_of(void *handle) { return PyLong_FromVoidPtr(handle); }

static PyObject *text_of(const char *text) { return PyUnicode_DecodeFSDefault(text ? text : ""); }

static PyObject *field_of(const void *item) {
    const gridlink_field *field = item;
    return Py_BuildValue("(O&O&O&O&N)", text_of, field->name, array_of, &field->values, array_of,
                         &field->valid, array_of, &field->fraction,
                         field->has_fill ? PyFloat_FromDouble(field->fill) : Py_NewRef(Py_None));
}

static PyObject *domain_of(const void *item) {
    const gridlink_domain *domain = item;
    return Py_BuildValue("(O&O&O&O&)", text_of, domain->name, handle_of, domain->grid, array_of,
                         &domain->cells, array_of, &domain->halo);
}

static PyObject *options_of(const gridlink_grid_options *given) {
    const gridlink_grid_options *has = given ? given : &(gridlink_grid_options){0};
    return Py_BuildValue("(O&O&O&O&O&O&O&)", array_of, &has->mask, array_of, &has->lon_centres,
                         array_of, &has->lat_centres, array_of, &has->model_area, array_of,
                         &has->angle, array_of, &has->cells, array_of, &has->shape);
}

typedef struct {
    PyObject *(*convert)(const void *item);
    const void *items;
    size_t item_size;
    int count;
} sequence;

#define SEQUENCE(convert, items, count) (&(sequence){convert, items, sizeof *(items), count})

static PyObject *list_of(const sequence *from) {
    PyObject *list = PyList_New(from->items && from->count > 0 ? from->count : 0);
    for (int n = 0; list && n < PyList_GET_SIZE(list); n++) {
        PyObject *item = from->convert((const char *)from->items + n * from->item_size);
        if (item)
            PyList_SET_ITEM(list, n, item);
        else
            Py_CLEAR(list);
    }
    return list;
}

/* All that `field_of` looks at, as bytes. */
static PyObject *key_of(const gridlink_field *fields, int count) {
    enum { FIXED = 3 * sizeof(gridlink_array) + 1 + sizeof(double) };
    size_t size = 0;
    for (int n = 0; n < count; n++) size += FIXED + strlen(fields[n].name ? fields[n].name : "") + 1;
    PyObject *key = PyBytes_FromStringAndSize(NULL, size);
    char *at = key ? PyBytes_AS_STRING(key) : NULL;
    for (const gridlink_field *field = fields; key && field < fields + count; field++) {
        const gridlink_array *arrays[] = {&field->values, &field->valid, &field->fraction};
        memset(at, 0, FIXED);
        for (int n = 0; n < 3; n++, at += sizeof(gridlink_array))
            if (arrays[n]->type != GRIDLINK_ABSENT) memcpy(at, arrays[n], sizeof(gridlink_array));
        if ((*at++ = field->has_fill)) memcpy(at, &field->fill, sizeof(double));
        at = stpcpy(at + sizeof(double), field->name ? field->name : "") + 1;
    }
    return key;
}

/* A model gives the same fields at every step, so their lists are kept. Python never changes one. */
static PyObject *fields_of(const sequence *from) {
    enum { MOST_KEPT = 1024 };
    static PyObject *kept;
    if (!kept && !(kept = PyDict_New())) return NULL;
    PyObject *key = key_of(from->items, from->items ? from->count : 0);
    PyObject *list = key ? Py_XNewRef(PyDict_GetItem(kept, key)) : NULL;
    if (key && !list && (list = list_of(from))) {
        if (PyDict_GET_SIZE(kept) >= MOST_KEPT) PyDict_Clear(kept);
        if (PyDict_SetItem(kept, key, list)) Py_CLEAR(list);
    }
    Py_XDECREF(key);
    return list;
}

/* Results ------------------------------------------------------------------------------------- */

static void take_grid(PyObject *result, void *into) {
    *(gridlink_grid **)into = PyLong_AsVoidPtr(result);
}

static void take_link(PyObject *result, void *into) {
    *(gridlink_link **)into = PyLong_AsVoidPtr(result);
}

static void take_integer(PyObject *result, void *into) {
    *(int64_t *)into = PyLong_AsLongLong(result);
}

static void take_truth(PyObject *result, void *into) { *(bool *)into = PyObject_IsTrue(result); }

/* Where the numbers in a tuple go, with a format as for PyArg_ParseTuple. */
typedef struct {
    const char *format;
    void *into[4];
} places;

static void take_several(PyObject *result, void *into) {
    places *to = into;
    PyArg_ParseTuple(result, to->format, to->into[0], to->into[1], to->into[2], to->into[3]);
}

/* Grids --------------------------------------------------------------------------------------- */

gridlink_status gridlink_rectilinear_from(gridlink_grid **grid, const gridlink_array *lon_edges,
                                          const gridlink_array *lat_edges,
                                          const gridlink_grid_options *options, int truth) {
    return gridlink_call(take_grid, grid, "rectilinear", "(O&O&O&i)", array_of, lon_edges, array_of,
                         lat_edges, options_of, options, truth);
}

gridlink_status gridlink_rectilinear_with(gridlink_grid **grid, gridlink_array lon_edges,
                                          gridlink_array lat_edges,
                                          const gridlink_grid_options *options) {
    return gridlink_rectilinear_from(grid, &lon_edges, &lat_edges, options, FROM_C);
}

gridlink_status gridlink_rectilinear(gridlink_grid **grid, gridlink_array lon_edges,
                                     gridlink_array lat_edges, const gridlink_array *mask) {
    gridlink_grid_options options = {.mask = mask ? *mask : (gridlink_array){0}};
    return gridlink_rectilinear_with(grid, lon_edges, lat_edges, &options);
}

gridlink_status gridlink_points_from(gridlink_grid **grid, const gridlink_array *lon,
                                     const gridlink_array *lat, int truth) {
    return gridlink_call(take_grid, grid, "points", "(O&O&i)", array_of, lon, array_of, lat, truth);
}

gridlink_status gridlink_points(gridlink_grid **grid, gridlink_array lon, gridlink_array lat) {
    return gridlink_points_from(grid, &lon, &lat, FROM_C);
}

gridlink_status gridlink_polygons_from(gridlink_grid **grid, const gridlink_array *lon_corners,
                                       const gridlink_array *lat_corners,
                                       const gridlink_grid_options *options, int corner_dim,
                                       int truth) {
    return gridlink_call(take_grid, grid, "polygons", "(O&O&O&ii)", array_of, lon_corners, array_of,
                         lat_corners, options_of, options, corner_dim, truth);
}

gridlink_status gridlink_polygons_with(gridlink_grid **grid, gridlink_array lon_corners,
                                       gridlink_array lat_corners,
                                       const gridlink_grid_options *options) {
    return gridlink_polygons_from(grid, &lon_corners, &lat_corners, options, 0, FROM_C);
}

gridlink_status gridlink_polygons(gridlink_grid **grid, gridlink_array lon_corners,
                                  gridlink_array lat_corners, const gridlink_array *mask) {
    return gridlink_own_polygons(grid, lon_corners, lat_corners, mask, (gridlink_array){0}, 0);
}

gridlink_status gridlink_own_polygons(gridlink_grid **grid, gridlink_array lon_corners,
                                      gridlink_array lat_corners, const gridlink_array *mask,
                                      gridlink_array cells, int64_t size) {
    gridlink_grid_options options = {.mask = mask ? *mask : (gridlink_array){0}, .cells = cells};
    if (size) options.shape = GRIDLINK_ARRAY(&size, 1);
    return gridlink_polygons_with(grid, lon_corners, lat_corners, &options);
}

gridlink_status gridlink_file_from(gridlink_grid **grid, const char *path, const char *options,
                                   int truth) {
    return gridlink_call(take_grid, grid, "grid_from_file", "(O&O&i)", text_of, path, text_of,
                         options, truth);
}

gridlink_status gridlink_grid_from_file_with(gridlink_grid **grid, const char *path,
                                             const char *options) {
    return gridlink_file_from(grid, path, options, FROM_C);
}

gridlink_status gridlink_grid_from_file(gridlink_grid **grid, const char *path) {
    return gridlink_grid_from_file_with(grid, path, NULL);
}

gridlink_status gridlink_grid_size(gridlink_grid *grid, int64_t *size) {
    return gridlink_call(take_integer, size, "grid_size", "(O&)", handle_of, grid);
}

gridlink_status gridlink_grid_shape(gridlink_grid *grid, int64_t *rows, int64_t *columns) {
    return gridlink_call(take_several, &(places){"LL", {rows, columns}}, "grid_shape", "(O&)",
                         handle_of, grid);
}

gridlink_status gridlink_grid_select(gridlink_grid *grid, const char *what,
                                     const gridlink_array *cells, const gridlink_array *into,
                                     int truth) {
    return gridlink_call(NULL, NULL, "grid_select", "(O&sO&O&i)", handle_of, grid, what, array_of,
                         cells, array_of, into, truth);
}

gridlink_status gridlink_grid_area(gridlink_grid *grid, gridlink_array cells, gridlink_array area) {
    return gridlink_grid_select(grid, "area", &cells, &area, FROM_C);
}

gridlink_status gridlink_grid_mask(gridlink_grid *grid, gridlink_array cells, gridlink_array mask) {
    return gridlink_grid_select(grid, "mask", &cells, &mask, FROM_C);
}

void gridlink_grid_free(gridlink_grid *grid) {
    if (grid) gridlink_call(NULL, NULL, "grid_free", "(O&)", handle_of, grid);
}

/* Links --------------------------------------------------------------------------------------- */

gridlink_status gridlink_join_from(gridlink_link **link, const char *component, int rank,
                                   const char *run, int count, const gridlink_domain domains[],
                                   int truth) {
    *link = NULL;
    return gridlink_call(take_link, link, "join", "(O&iO&O&i)", text_of, component, rank, text_of,
                         run, list_of, SEQUENCE(domain_of, domains, count), truth);
}

gridlink_status gridlink_join(gridlink_link **link, const char *component, int rank,
                              const char *run, int count, const gridlink_domain domains[]) {
    return gridlink_join_from(link, component, rank, run, count, domains, FROM_C);
}

gridlink_status gridlink_attach_from(gridlink_link **link, const char *name, const char *inputs,
                                     int rank, int ranks, const char *run, int count,
                                     const gridlink_domain domains[], int truth) {
    *link = NULL;
    return gridlink_call(take_link, link, "attach", "(O&O&iiO&O&i)", text_of, name, text_of, inputs,
                         rank, ranks, text_of, run, list_of, SEQUENCE(domain_of, domains, count),
                         truth);
}

gridlink_status gridlink_attach(gridlink_link **link, const char *name, const char *inputs,
                                int rank, int ranks, const char *run, int count,
                                const gridlink_domain domains[]) {
    return gridlink_attach_from(link, name, inputs, rank, ranks, run, count, domains, FROM_C);
}

gridlink_status gridlink_put_nowait(gridlink_link *link, const char *output, int64_t t, int count,
                                    const gridlink_field fields[], gridlink_receipt *receipt) {
    *receipt = 0;
    return gridlink_call(take_integer, receipt, "put_nowait", "(O&O&LO&)", handle_of, link, text_of,
                         output, (long long)t, fields_of, SEQUENCE(field_of, fields, count));
}

gridlink_status gridlink_wait(gridlink_receipt receipt) {
    return gridlink_call(NULL, NULL, "wait", "(L)", (long long)receipt);
}

gridlink_status gridlink_put(gridlink_link *link, const char *output, int64_t t, int count,
                             const gridlink_field fields[]) {
    return gridlink_call(NULL, NULL, "put", "(O&O&LO&)", handle_of, link, text_of, output,
                         (long long)t, fields_of, SEQUENCE(field_of, fields, count));
}

gridlink_status gridlink_get(gridlink_link *link, const char *input, int64_t t, int count,
                             const gridlink_field fields[], double timeout) {
    return gridlink_call(NULL, NULL, "get", "(O&O&LO&d)", handle_of, link, text_of, input,
                         (long long)t, fields_of, SEQUENCE(field_of, fields, count), timeout);
}

static gridlink_status drop_if_ended(gridlink_link **link, gridlink_status status) {
    if (status == GRIDLINK_OK) *link = NULL;
    return status;
}

gridlink_status gridlink_detached(gridlink_link *link, bool *detached) {
    return gridlink_call(take_truth, detached, "detached", "(O&)", handle_of, link);
}

gridlink_status gridlink_detach(gridlink_link *link) {
    return gridlink_call(NULL, NULL, "detach", "(O&)", handle_of, link);
}

gridlink_status gridlink_close(gridlink_link **link) {
    return drop_if_ended(link, gridlink_call(NULL, NULL, "close", "(O&)", handle_of, *link));
}

gridlink_status gridlink_abort(gridlink_link **link, const char *reason) {
    return drop_if_ended(
        link, gridlink_call(NULL, NULL, "abort", "(O&O&)", handle_of, *link, text_of, reason));
}

gridlink_status gridlink_window(gridlink_link *link, const char *input, int64_t *first,
                                int64_t *last) {
    return gridlink_call(take_several, &(places){"LL", {first, last}}, "window", "(O&O&)",
                         handle_of, link, text_of, input);
}

gridlink_status gridlink_repeated(gridlink_link *link, const char *input, bool *repeated) {
    return gridlink_call(take_truth, repeated, "repeated", "(O&O&)", handle_of, link, text_of,
                         input);
}

gridlink_status gridlink_budget_from(gridlink_link *link, const char *input, const char *field,
                                     const gridlink_array *sent, const gridlink_array *received) {
    return gridlink_call(NULL, NULL, "budget", "(O&O&O&O&O&)", handle_of, link, text_of, input,
                         text_of, field, array_of, sent, array_of, received);
}

gridlink_status gridlink_budget(gridlink_link *link, const char *input, const char *field,
                                gridlink_array sent, gridlink_array received) {
    return gridlink_budget_from(link, input, field, &sent, &received);
}

gridlink_status gridlink_ask(gridlink_link *link, const char *what, const char *input,
                             const char *field, const char *part, const gridlink_array *into) {
    return gridlink_call(NULL, NULL, what, "(O&O&O&O&O&)", handle_of, link, text_of, input, text_of,
                         field, text_of, part, array_of, into);
}

gridlink_status gridlink_part_fraction(gridlink_link *link, const char *input, const char *field,
                                       const char *part, gridlink_array fraction) {
    return gridlink_ask(link, "part_fraction", input, field, part, &fraction);
}

gridlink_status gridlink_coverage(gridlink_link *link, const char *input, const char *part,
                                  gridlink_array share) {
    return gridlink_ask(link, "coverage", input, NULL, part, &share);
}

gridlink_status gridlink_levels(gridlink_link *link, const char *input, const char *field,
                                gridlink_array values) {
    return gridlink_ask(link, "levels", input, field, NULL, &values);
}

gridlink_status gridlink_has_sources(gridlink_link *link, const char *input, bool *has) {
    return gridlink_call(take_truth, has, "has_sources", "(O&O&)", handle_of, link, text_of, input);
}

gridlink_status gridlink_component(gridlink_link *link, const char **component) {
    return gridlink_call(take_several, &(places){"s", {component}}, "component", "(O&)", handle_of,
                         link);
}

gridlink_status gridlink_member(gridlink_link *link, int *member, int *members) {
    return gridlink_call(take_several, &(places){"ii", {member, members}}, "member", "(O&)",
                         handle_of, link);
}

gridlink_status gridlink_rank(gridlink_link *link, int *rank, int *ranks) {
    return gridlink_call(take_several, &(places){"ii", {rank, ranks}}, "rank", "(O&)", handle_of,
                         link);
}

gridlink_status gridlink_vouch(gridlink_link *link) {
    return gridlink_call(NULL, NULL, "vouch", "(O&)", handle_of, link);
}

gridlink_status gridlink_explain(gridlink_link *link, const char *reason) {
    return gridlink_call(NULL, NULL, "explain", "(O&O&)", handle_of, link, text_of, reason);
}

gridlink_status gridlink_timing(gridlink_link *link, double *computing, double *waiting,
                                double *inside, double *model_seconds) {
    places seconds = {"dddd", {computing, waiting, inside, model_seconds}};
    return gridlink_call(take_several, &seconds, "timing", "(O&)", handle_of, link);
}

gridlink_status gridlink_due(gridlink_link *link, const char *name, int64_t t, bool *due) {
    return gridlink_call(take_truth, due, "due", "(O&O&L)", handle_of, link, text_of, name,
                         (long long)t);
}

gridlink_status gridlink_checkpoint_due(gridlink_link *link, int64_t t, bool *due) {
    return gridlink_call(take_truth, due, "checkpoint_due", "(O&L)", handle_of, link, (long long)t);
}

gridlink_status gridlink_checkpoint(gridlink_link *link, int64_t t) {
    return gridlink_call(NULL, NULL, "checkpoint", "(O&L)", handle_of, link, (long long)t);
}

gridlink_status gridlink_checkpoint_nowait(gridlink_link *link, int64_t t,
                                           gridlink_receipt *receipt) {
    *receipt = 0;
    return gridlink_call(take_integer, receipt, "checkpoint_nowait", "(O&L)", handle_of, link,
                         (long long)t);
}

gridlink_status gridlink_end_time(gridlink_link *link, int64_t *t) {
    return gridlink_call(take_integer, t, "end_time", "(O&)", handle_of, link);
}

gridlink_status gridlink_restart_time(gridlink_link *link, int64_t *t) {
    return gridlink_call(take_integer, t, "restart_time", "(O&)", handle_of, link);
}

gridlink_status gridlink_next_time(gridlink_link *link, const char *name, int64_t *t) {
    return gridlink_call(take_integer, t, "next_time", "(O&O&)", handle_of, link, text_of, name);
}

void gridlink_check(gridlink_status status) {
    if (status == GRIDLINK_OK) return;
    fprintf(stderr, "gridlink: %s\n", gridlink_message());
    gridlink_call(NULL, NULL, "abort_all", "()");
    exit(EXIT_FAILURE);
}
