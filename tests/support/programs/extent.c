/* Reads from its restart time to the run's end, and says what it got of "y". */
#include <gridlink.h>
#include <stdio.h>

int main(void) {
    static double lon[] = {0, 360}, lat[] = {-90, 90}, y[1], fraction[1];
    gridlink_domain domain = {0};
    gridlink_link *link;
    gridlink_field field = {"y", GRIDLINK_ARRAY(y, 1, 1), .fraction = GRIDLINK_ARRAY(fraction, 1, 1)};
    int64_t t, end;

    gridlink_check(
        gridlink_rectilinear(&domain.grid, GRIDLINK_ARRAY(lon, 2), GRIDLINK_ARRAY(lat, 2), NULL));
    gridlink_check(gridlink_join(&link, "air", 0, NULL, 1, &domain));
    gridlink_check(gridlink_restart_time(link, &t));
    gridlink_check(gridlink_end_time(link, &end));
    for (; t < end; t += 10) {
        gridlink_check(gridlink_get(link, "ocean", t, 1, &field, GRIDLINK_NO_TIMEOUT));
        printf("%d %f %f\n", (int)t, y[0], fraction[0]);
    }
    gridlink_check(gridlink_close(&link));
}
