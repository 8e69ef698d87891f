/* The same as relay.f90. It is C and C++ at once. */
#include <gridlink.h>
#include <stdio.h>
#include <string.h>

int main(void) {
    double lon[8], ice[2][7][9], share[2][5][7], w[3];
    double lons[] = {0, 9, 9, 9, 30, 30, 40, 50, 45}, lats[] = {0, 0, 20, 20, 20, 50, 0, 0, 9};
    float lat[6], u[5][7];
    int32_t cells[5][7], valid[2][5][7];
    const int64_t other_cells[] = {2, 0, 1};
    bool exists[35];
    for (int i = 0; i <= 7; i++) lon[i] = 360.0 * i / 7;
    for (int j = 0; j <= 5; j++) lat[j] = 36 * j - 90;
    for (int n = 0; n < 35; n++) cells[n / 7][n % 7] = 34 - n, exists[n] = n != 22;
    for (int n = 0; n < 126; n++) ice[n / 63][n / 9 % 7][n % 9] = -1;

    gridlink_domain domains[2];
    memset(domains, 0, sizeof domains);
    gridlink_array mask = GRIDLINK_ARRAY(exists, 35);
    gridlink_check(gridlink_rectilinear(&domains[0].grid, GRIDLINK_ARRAY(lon, 8),
                                        GRIDLINK_ARRAY(lat, 6), &mask));
    gridlink_check(gridlink_polygons(&domains[1].grid, GRIDLINK_ARRAY(lons, 3, 3),
                                     GRIDLINK_ARRAY(lats, 3, 3), NULL));
    domains[0].cells = GRIDLINK_ARRAY(&cells[0][0], 5, 7);
    domains[1].cells = GRIDLINK_ARRAY(other_cells, 3);
    domains[1].name = "other";
    gridlink_link *link;
    gridlink_check(gridlink_join(&link, "relay", 0, NULL, 2, domains));
    gridlink_grid_free(domains[0].grid);

    gridlink_field fields[3];
    memset(fields, 0, sizeof fields);
    fields[0].name = "ice";
    fields[0].values = GRIDLINK_ARRAY(&ice[0][1][1], 2, 5, 7);
    fields[0].values.strides[0] = sizeof ice[0];
    fields[0].values.strides[1] = sizeof ice[0][0];
    fields[0].valid = GRIDLINK_ARRAY(&valid[0][0][0], 2, 5, 7);
    fields[0].fraction = GRIDLINK_ARRAY(&share[0][0][0], 2, 5, 7);
    fields[0].has_fill = true;
    fields[0].fill = -9;
    fields[1].name = fields[2].name = "u";
    fields[1].values = GRIDLINK_ARRAY(&u[0][0], 5, 7);
    fields[2].values = GRIDLINK_ARRAY(w, 3);

    FILE *dump = fopen("dump", "wb");
    for (int t = 0; t <= 60; t += 60) {
        gridlink_check(gridlink_get(link, "in", t, 2, fields, GRIDLINK_NO_TIMEOUT));
        gridlink_check(gridlink_get(link, "points", t, 1, &fields[2], GRIDLINK_NO_TIMEOUT));
        fwrite(ice, sizeof ice, 1, dump);
        fwrite(share, sizeof share, 1, dump);
        fwrite(w, sizeof w, 1, dump);
        fwrite(u, sizeof u, 1, dump);
        fwrite(valid, sizeof valid, 1, dump);
        gridlink_check(gridlink_put(link, "out", t, 2, fields));
    }
    fclose(dump);
    gridlink_check(gridlink_close(&link));
    return link != NULL;
}
