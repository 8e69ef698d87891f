/* Gridlink for C and C++. Build with: cc model.c $(gridlink config --cflags --libs)
 *
 * A function returns GRIDLINK_OK or an error, whose text is gridlink_message(). Arrays are
 * row-major, cells count from 0, and time is whole seconds from the start of the run. Gridlink
 * keeps no array after a call returns. Any thread may call, one at a time for each link.
 */
#ifndef GRIDLINK_H
#define GRIDLINK_H

#include <stdbool.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

typedef enum {
    GRIDLINK_OK = 0,
    GRIDLINK_ERROR = 1, /* none of those below */
    GRIDLINK_CONFIG_ERROR = 2,
    GRIDLINK_USAGE_ERROR = 3,
    GRIDLINK_PEER_LOST = 4,
    GRIDLINK_PEER_STALLED = 5,
    GRIDLINK_END_OF_STREAM = 6,
    GRIDLINK_DEADLOCK = 7,
    GRIDLINK_NOT_SAVED = 8,
    GRIDLINK_REPLAY_MISMATCH = 9,
    GRIDLINK_STEP_RELEASED = 10,
    GRIDLINK_RUN_STOPPED = 11,
    GRIDLINK_TIMEOUT = 12,
    GRIDLINK_DATA_LOST = 13,
    GRIDLINK_OUT_OF_RANGE = 14
} gridlink_status;

#define GRIDLINK_CHECKED __attribute__((warn_unused_result)) gridlink_status

/* The full text of this thread's last error. */
const char *gridlink_message(void);

/* On an error, prints its message and exits with status 1. Partners are told the cause. */
void gridlink_check(gridlink_status status);

/* Arrays ------------------------------------------------------------------------------------ */

typedef enum {
    GRIDLINK_ABSENT = 0, /* so an optional array can be left zeroed */
    GRIDLINK_DOUBLE,
    GRIDLINK_FLOAT,
    GRIDLINK_INT64,
    GRIDLINK_INT32,
    GRIDLINK_BOOL
} gridlink_type;

#define GRIDLINK_MAX_DIMS 4

typedef struct {
    void *data;
    gridlink_type type;
    int dims;
    int64_t shape[GRIDLINK_MAX_DIMS];
    int64_t strides[GRIDLINK_MAX_DIMS]; /* in bytes; change them to skip a halo */
} gridlink_array;

/* Describes a dense array by its first element: GRIDLINK_ARRAY(&sst[0][0], rows, columns). */
#define GRIDLINK_ARRAY(first, ...) GRIDLINK_PADDED_(first, __VA_ARGS__, -1, -1, -1, -1)
#define GRIDLINK_PADDED_(first, a, b, c, d, ...) \
    gridlink_dense(first, GRIDLINK_TYPE_OF(first), a, b, c, d)

/* For a field of `scalars` that has no levels: GRIDLINK_SCALAR(&co2). */
#define GRIDLINK_SCALAR(value) GRIDLINK_ARRAY(value, -1)

/* The same with an explicit type. The shape ends at the first negative extent. */
gridlink_array gridlink_dense(const void *first, gridlink_type type, int64_t a, int64_t b,
                              int64_t c, int64_t d);

/* Grids ------------------------------------------------------------------------------------- */

typedef struct gridlink_grid gridlink_grid;

/* In degrees. `mask` is true where a cell exists, and may be NULL. */
GRIDLINK_CHECKED gridlink_rectilinear(gridlink_grid **grid, gridlink_array lon_edges,
                                      gridlink_array lat_edges, const gridlink_array *mask);
/* Corners are shaped (cells, corners) or (rows, columns, corners). */
GRIDLINK_CHECKED gridlink_polygons(gridlink_grid **grid, gridlink_array lon_corners,
                                   gridlink_array lat_corners, const gridlink_array *mask);
/* The corners of this rank's `cells` alone, in a grid of `size` cells. */
GRIDLINK_CHECKED gridlink_own_polygons(gridlink_grid **grid, gridlink_array lon_corners,
                                       gridlink_array lat_corners, const gridlink_array *mask,
                                       gridlink_array cells, int64_t size);
/* Places such as stations, which can only be read onto. */
GRIDLINK_CHECKED gridlink_points(gridlink_grid **grid, gridlink_array lon, gridlink_array lat);
GRIDLINK_CHECKED gridlink_grid_from_file(gridlink_grid **grid, const char *path);

/* All else that can be said of a grid. Every member is optional, and is shaped like the cells. */
typedef struct {
    gridlink_array mask;
    gridlink_array lon_centres, lat_centres; /* if rectilinear: one for each column, and each row */
    gridlink_array model_area;               /* the model's own, in steradians */
    gridlink_array angle; /* of a vector's first component, in degrees anticlockwise from east */
    gridlink_array cells; /* polygons: the global indices of these cells, if they are not all */
    gridlink_array shape; /* polygons: the whole grid's extents, such as {rows, columns} */
} gridlink_grid_options;

GRIDLINK_CHECKED gridlink_rectilinear_with(gridlink_grid **grid, gridlink_array lon_edges,
                                           gridlink_array lat_edges,
                                           const gridlink_grid_options *options);
GRIDLINK_CHECKED gridlink_polygons_with(gridlink_grid **grid, gridlink_array lon_corners,
                                        gridlink_array lat_corners,
                                        const gridlink_grid_options *options);
/* The options are written as in the run file: "variable = 'umask', angle = true". */
GRIDLINK_CHECKED gridlink_grid_from_file_with(gridlink_grid **grid, const char *path,
                                              const char *options);

GRIDLINK_CHECKED gridlink_grid_size(gridlink_grid *grid, int64_t *size);
/* A grid that is a list of cells has one row. */
GRIDLINK_CHECKED gridlink_grid_shape(gridlink_grid *grid, int64_t *rows, int64_t *columns);
/* The areas of these cells in steradians, and whether they exist. Both are shaped like `cells`. */
GRIDLINK_CHECKED gridlink_grid_area(gridlink_grid *grid, gridlink_array cells, gridlink_array area);
GRIDLINK_CHECKED gridlink_grid_mask(gridlink_grid *grid, gridlink_array cells, gridlink_array mask);

/* A grid may be freed as soon as join has returned. */
void gridlink_grid_free(gridlink_grid *grid);

/* The four calls ---------------------------------------------------------------------------- */

typedef struct gridlink_link gridlink_link;

/* This rank's part of one grid. Every member is optional. */
typedef struct {
    const char *name;     /* the `grid` of the run file's inputs and outputs that use it */
    gridlink_grid *grid;  /* default: the one in the run file */
    gridlink_array cells; /* global indices, in the shape that fields have; default: all */
    gridlink_array halo;  /* true for cells that this rank reads but does not own */
} gridlink_domain;

typedef struct {
    const char *name;
    gridlink_array values;   /* double or float, shaped like the cells, after any levels */
    gridlink_array valid;    /* optional. Put: false marks a cell invalid. Get: false if missing */
    gridlink_array fraction; /* optional, for get: the valid share of each cell */
    bool has_fill;           /* get writes NaN to missing cells, or `fill` if this is set */
    double fill;
} gridlink_field;

#define GRIDLINK_FIND_RANK (-1) /* from GRIDLINK_RANK, or the MPI and Slurm variables */
#define GRIDLINK_NO_TIMEOUT (-1.0)

/* `run` is the run's folder, or NULL for GRIDLINK_RUN. */
GRIDLINK_CHECKED gridlink_join(gridlink_link **link, const char *component, int rank,
                               const char *run, int count, const gridlink_domain domains[]);
/* Takes all the fields of the output, and returns once they are saved. */
GRIDLINK_CHECKED gridlink_put(gridlink_link *link, const char *output, int64_t t, int count,
                              const gridlink_field fields[]);
/* Fills any of the fields of the input. The timeout is in seconds. */
GRIDLINK_CHECKED gridlink_get(gridlink_link *link, const char *input, int64_t t, int count,
                              const gridlink_field fields[], double timeout);
/* This rank makes no more gets, in any job, so nothing is kept for it. Close the link as usual. */
GRIDLINK_CHECKED gridlink_detach(gridlink_link *link);
/* Whether this rank has detached. One that starts again after that must skip its gets. */
GRIDLINK_CHECKED gridlink_detached(gridlink_link *link, bool *detached);
/* Sets *link to NULL on success. Exiting without it counts as a crash. */
GRIDLINK_CHECKED gridlink_close(gridlink_link **link);

/* More on puts and gets --------------------------------------------------------------------- */

/* Stands for a put or checkpoint on its way. It may be copied or dropped, and is never freed. */
typedef int64_t gridlink_receipt;

/* Copies the fields, and returns before they are saved. */
GRIDLINK_CHECKED gridlink_put_nowait(gridlink_link *link, const char *output, int64_t t, int count,
                                     const gridlink_field fields[], gridlink_receipt *receipt);
/* Returns once they are, or with the error that gridlink_put would have had. The output's next
 * put, a checkpoint and close each do the same first. */
GRIDLINK_CHECKED gridlink_wait(gridlink_receipt receipt);

/* Of the input's last get: the times of its first and last put. */
GRIDLINK_CHECKED gridlink_window(gridlink_link *link, const char *input, int64_t *first,
                                 int64_t *last);
/* Of the input's last get: whether an earlier process of this rank may have got that read too. */
GRIDLINK_CHECKED gridlink_repeated(gridlink_link *link, const char *input, bool *repeated);
/* Of the input's last get: this rank's share of a field's integrals, one for each level. */
GRIDLINK_CHECKED gridlink_budget(gridlink_link *link, const char *input, const char *field,
                                 gridlink_array sent, gridlink_array received);
/* Of a merged input's last get: one part's share of each cell, shaped like the field. */
GRIDLINK_CHECKED gridlink_part_fraction(gridlink_link *link, const char *input, const char *field,
                                        const char *part, gridlink_array fraction);
/* The share of each cell that the source's unmasked cells cover. It waits for no put. `part` is
 * NULL unless the input is merged. */
GRIDLINK_CHECKED gridlink_coverage(gridlink_link *link, const char *input, const char *part,
                                   gridlink_array share);
/* The values that the run file gives for a field's levels. */
GRIDLINK_CHECKED gridlink_levels(gridlink_link *link, const char *input, const char *field,
                                 gridlink_array values);
/* Whether any producer cell reaches this rank's cells. It is known after the input's first get. */
GRIDLINK_CHECKED gridlink_has_sources(gridlink_link *link, const char *input, bool *has);

/* The rank itself --------------------------------------------------------------------------- */

/* Joins as a guest. Its inputs are written as in the run file: "sea = {from = 'ocean.surface'}". */
GRIDLINK_CHECKED gridlink_attach(gridlink_link **link, const char *name, const char *inputs,
                                 int rank, int ranks, const char *run, int count,
                                 const gridlink_domain domains[]);
/* The component's name lasts until the link is closed. */
GRIDLINK_CHECKED gridlink_component(gridlink_link *link, const char **component);
GRIDLINK_CHECKED gridlink_rank(gridlink_link *link, int *rank, int *ranks);
/* Its member of the ensemble, from 0, or -1 in a component that has one copy; and their number. */
GRIDLINK_CHECKED gridlink_member(gridlink_link *link, int *member, int *members);
/* Lets this rank's saved puts be read, although a replay differed and no put or get follows. */
GRIDLINK_CHECKED gridlink_vouch(gridlink_link *link);
/* Tells whoever waits for this rank why it is slow. An empty reason takes that back. */
GRIDLINK_CHECKED gridlink_explain(gridlink_link *link, const char *reason);
/* Seconds spent in the model, waiting, and inside Gridlink, and the model time that they cover. */
GRIDLINK_CHECKED gridlink_timing(gridlink_link *link, double *computing, double *waiting,
                                 double *inside, double *model_seconds);
/* Leaves at once, as a crash does, and sets *link to NULL. Partners are told the reason, if any. */
GRIDLINK_CHECKED gridlink_abort(gridlink_link **link, const char *reason);

/* Time and restart -------------------------------------------------------------------------- */

GRIDLINK_CHECKED gridlink_due(gridlink_link *link, const char *name, int64_t t, bool *due);
GRIDLINK_CHECKED gridlink_checkpoint_due(gridlink_link *link, int64_t t, bool *due);
GRIDLINK_CHECKED gridlink_checkpoint(gridlink_link *link, int64_t t);
/* Returns before it is saved. gridlink_wait, the next checkpoint and close each finish it. */
GRIDLINK_CHECKED gridlink_checkpoint_nowait(gridlink_link *link, int64_t t,
                                            gridlink_receipt *receipt);
GRIDLINK_CHECKED gridlink_restart_time(gridlink_link *link, int64_t *t);
GRIDLINK_CHECKED gridlink_end_time(gridlink_link *link, int64_t *t);
GRIDLINK_CHECKED gridlink_next_time(gridlink_link *link, const char *name, int64_t *t);

#ifdef __cplusplus
}
template <class T> struct gridlink_type_of;
template <class T> struct gridlink_type_of<const T> : gridlink_type_of<T> {};
template <> struct gridlink_type_of<double> { enum { value = GRIDLINK_DOUBLE }; };
template <> struct gridlink_type_of<float> { enum { value = GRIDLINK_FLOAT }; };
template <> struct gridlink_type_of<int64_t> { enum { value = GRIDLINK_INT64 }; };
template <> struct gridlink_type_of<int32_t> { enum { value = GRIDLINK_INT32 }; };
template <> struct gridlink_type_of<bool> { enum { value = GRIDLINK_BOOL }; };
template <class T> gridlink_type GRIDLINK_TYPE_OF(T *) {
    return gridlink_type(gridlink_type_of<T>::value);
}
#else
#define GRIDLINK_TYPE_OF(first)                                                                \
    _Generic(*(first), double: GRIDLINK_DOUBLE, float: GRIDLINK_FLOAT, int64_t: GRIDLINK_INT64, \
             int32_t: GRIDLINK_INT32, bool: GRIDLINK_BOOL)
#endif

#endif
