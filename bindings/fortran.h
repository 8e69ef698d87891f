/* What the Fortran module calls beyond gridlink.h. With `fortran`, cells count from 1. */
#ifndef GRIDLINK_FORTRAN_H
#define GRIDLINK_FORTRAN_H

#include "gridlink.h"

gridlink_status gridlink_join_from(gridlink_link **link, const char *component, int rank,
                                   const char *run, int count, const gridlink_domain domains[],
                                   bool fortran);
gridlink_status gridlink_polygons_from(gridlink_grid **grid, gridlink_array lon_corners,
                                       gridlink_array lat_corners, const gridlink_array *mask,
                                       gridlink_array cells, int64_t size, bool fortran);
gridlink_status gridlink_grid_select(gridlink_grid *grid, const char *what, gridlink_array cells,
                                     gridlink_array into, bool fortran);

#endif
