/* Reads a patched field, a conserved one and spread rivers, and then one that cannot be scaled. */
#include <gridlink.h>
#include <stdio.h>

int main(void) {
    static double lon[] = {170, 175, 180, 185, 190}, lat[] = {0, 5, 10, 15}, got[3][12];
    gridlink_domain domain = {0};
    gridlink_link *link;
    gridlink_field air[] = {{"wind", GRIDLINK_ARRAY(got[0], 3, 4)},
                            {"sun", GRIDLINK_ARRAY(got[1], 3, 4)}};
    gridlink_field rivers = {"runoff", GRIDLINK_ARRAY(got[2], 3, 4)};

    gridlink_check(
        gridlink_rectilinear(&domain.grid, GRIDLINK_ARRAY(lon, 5), GRIDLINK_ARRAY(lat, 4), NULL));
    gridlink_check(gridlink_join(&link, "ocean", 0, NULL, 1, &domain));
    gridlink_check(gridlink_get(link, "air", 0, 2, air, GRIDLINK_NO_TIMEOUT));
    gridlink_check(gridlink_get(link, "rivers", 0, 1, &rivers, GRIDLINK_NO_TIMEOUT));
    if (gridlink_get(link, "air", 1, 2, air, GRIDLINK_NO_TIMEOUT) != GRIDLINK_OUT_OF_RANGE)
        return 1;
    for (int k = 0; k < 36; k++)
        printf("%.17g\n", got[k / 12][k % 12]);
    gridlink_check(gridlink_close(&link));
}
