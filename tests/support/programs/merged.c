/* Reads a merge, a coverage, levels and a scalar. */
#include <gridlink.h>
#include <stdio.h>

int main(void) {
    static double lon[] = {0, 2, 4}, lat[] = {0, 1}, t[4], land[4], sea[2], depths[2], co2;
    gridlink_domain domain = {0};
    gridlink_link *link;
    gridlink_field surface = {"t", GRIDLINK_ARRAY(t, 2, 1, 2)};
    gridlink_field number = {"co2", GRIDLINK_SCALAR(&co2)};

    gridlink_check(
        gridlink_rectilinear(&domain.grid, GRIDLINK_ARRAY(lon, 3), GRIDLINK_ARRAY(lat, 2), NULL));
    gridlink_check(gridlink_join(&link, "air", 0, NULL, 1, &domain));
    gridlink_check(gridlink_coverage(link, "surface", "sea", GRIDLINK_ARRAY(sea, 1, 2)));
    gridlink_check(gridlink_get(link, "surface", 0, 1, &surface, GRIDLINK_NO_TIMEOUT));
    gridlink_check(
        gridlink_part_fraction(link, "surface", "t", "land", GRIDLINK_ARRAY(land, 2, 1, 2)));
    gridlink_check(gridlink_levels(link, "surface", "t", GRIDLINK_ARRAY(depths, 2)));
    gridlink_check(gridlink_get(link, "numbers", 0, 1, &number, GRIDLINK_NO_TIMEOUT));
    printf("%f %f %f %f %f %f %f %f %f\n", sea[0], sea[1], t[0], t[1], land[2], land[3], depths[0],
           depths[1], co2);
    gridlink_check(gridlink_close(&link));
}
