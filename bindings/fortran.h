/* What the Fortran module calls beyond gridlink.h.
 *
 * `truth` is the compiler's .true. as an integer: 1 for some, -1 for others. It is FROM_C for a
 * caller in C. Any other value also makes cells count from 1. No logical crosses by itself, since
 * a C bool that is neither 0 nor 1 has no meaning.
 */
#ifndef GRIDLINK_FORTRAN_H
#define GRIDLINK_FORTRAN_H

#include "gridlink.h"

#define FROM_C 0

gridlink_status gridlink_rectilinear_from(gridlink_grid **grid, const gridlink_array *lon_edges,
                                          const gridlink_array *lat_edges,
                                          const gridlink_grid_options *options, int truth);
gridlink_status gridlink_points_from(gridlink_grid **grid, const gridlink_array *lon,
                                     const gridlink_array *lat, int truth);
/* `corner_dim` is the Fortran dimension along which the corners lie, or 0 if it is to be found. */
gridlink_status gridlink_polygons_from(gridlink_grid **grid, const gridlink_array *lon_corners,
                                       const gridlink_array *lat_corners,
                                       const gridlink_grid_options *options, int corner_dim,
                                       int truth);
gridlink_status gridlink_file_from(gridlink_grid **grid, const char *path, const char *options,
                                   int truth);
gridlink_status gridlink_grid_select(gridlink_grid *grid, const char *what,
                                     const gridlink_array *cells, const gridlink_array *into,
                                     int truth);
gridlink_status gridlink_join_from(gridlink_link **link, const char *component, int rank,
                                   const char *run, int count, const gridlink_domain domains[],
                                   int truth);
gridlink_status gridlink_attach_from(gridlink_link **link, const char *name, const char *inputs,
                                     int rank, int ranks, const char *run, int count,
                                     const gridlink_domain domains[], int truth);
gridlink_status gridlink_budget_from(gridlink_link *link, const char *input, const char *field,
                                     const gridlink_array *sent, const gridlink_array *received);
/* `what` is "part_fraction", "coverage" or "levels". */
gridlink_status gridlink_ask(gridlink_link *link, const char *what, const char *input,
                             const char *field, const char *part, const gridlink_array *into);

#endif
