/* Reads two levels of "a" at three points until the run's end, and prints them. */
#include <gridlink.h>
#include <stdio.h>

int main(void) {
    static double lon[] = {10, 200, 200}, lat[] = {-80, 30, 30}, a[2][3];
    gridlink_domain domain = {0};
    gridlink_link *link;
    gridlink_field field = {"a", GRIDLINK_ARRAY(&a[0][0], 2, 3)};
    int64_t end;

    gridlink_check(gridlink_points(&domain.grid, GRIDLINK_ARRAY(lon, 3), GRIDLINK_ARRAY(lat, 3)));
    gridlink_check(gridlink_join(&link, "reader", 0, NULL, 1, &domain));
    gridlink_check(gridlink_end_time(link, &end));
    for (int64_t t = 0; t < end; t += 21600) {
        gridlink_check(gridlink_get(link, "in", t, 1, &field, GRIDLINK_NO_TIMEOUT));
        for (int k = 0; k < 6; k++) printf("%.17g\n", a[k / 3][k % 3]);
    }
    gridlink_check(gridlink_close(&link));
}
