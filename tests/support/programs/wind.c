/* The same as wind.f90. */
#include <gridlink.h>
#include <math.h>
#include <stdio.h>

static double lon[5][6][4], lat[5][6][4], angle[5][6], area[5][6], middle[2][5][6];
static double u[5][6], v[5][6], rain[2][5][6];
static bool sea[5][6], valid[2][5][6];
static int32_t cells[5][6];

#define CELLS(array) GRIDLINK_ARRAY(&array[0][0], 5, 6)
#define EACH_CELL for (int j = 0; j < 5; j++) for (int i = 0; i < 6; i++)

static gridlink_grid *make_grid(void) {
    EACH_CELL {
        for (int k = 0; k < 4; k++) {
            lon[j][i][k] = 10 * (i + (k == 1 || k == 2));
            lat[j][i][k] = 10 * (j + 1 + (k > 1));
        }
        middle[0][j][i] = lon[j][i][0] + 4, middle[1][j][i] = lat[j][i][0] + 3;
        angle[j][i] = 7 * (i + 1) + j + 1;
        area[j][i] = 0.02 + 1e-4 * (i + 1);
        cells[j][i] = i + 6 * j;
        sea[j][i] = cells[j][i] != 1;
    }
    gridlink_grid *grid;
    gridlink_grid_options options = {.mask = CELLS(sea), .angle = CELLS(angle),
                                     .model_area = CELLS(area), .lon_centres = CELLS(middle[0]),
                                     .lat_centres = CELLS(middle[1])};
    gridlink_check(gridlink_polygons_with(&grid, GRIDLINK_ARRAY(&lon[0][0][0], 5, 6, 4),
                                          GRIDLINK_ARRAY(&lat[0][0][0], 5, 6, 4), &options));
    return grid;
}

int main(void) {
    gridlink_domain domain = {.grid = make_grid(), .cells = CELLS(cells)};
    gridlink_link *link, *guest;
    gridlink_receipt receipts[3];
    const char *name;
    int rank, ranks;
    int64_t a, b;

    gridlink_check(gridlink_grid_shape(domain.grid, &a, &b));
    printf("shape: %d %d\n", (int)b, (int)a);
    gridlink_check(gridlink_join(&link, "wind", GRIDLINK_FIND_RANK, NULL, 1, &domain));
    gridlink_check(gridlink_component(link, &name));
    gridlink_check(gridlink_rank(link, &rank, &ranks));
    printf("who: %s %d %d\n", name, rank, ranks);

    const char *inputs = "wind = { from = 'wind.out', fields = ['u'] }";
    gridlink_check(gridlink_attach(&guest, "look", inputs, 0, 1, NULL, 1, &domain));
    gridlink_field wind[] = {{.name = "u", .values = CELLS(u)}, {.name = "v", .values = CELLS(v)}};
    for (int step = 0; step < 3; step++) {
        EACH_CELL {
            u[j][i] = (10 + step) * cos(angle[j][i] * M_PI / 180);
            v[j][i] = -(10 + step) * sin(angle[j][i] * M_PI / 180);
        }
        gridlink_check(gridlink_put_nowait(link, "out", 60 * step, 2, wind, &receipts[step]));
        EACH_CELL u[j][i] = -1;
    }
    gridlink_check(gridlink_wait(receipts[2]));
    gridlink_check(gridlink_next_time(link, "out", &a));
    printf("saved: %d\n", (int)a);
    gridlink_check(gridlink_wait(receipts[0]));
    printf("none: %d\n", gridlink_wait(0));
    gridlink_check(gridlink_get(guest, "wind", 0, 1, wind, GRIDLINK_NO_TIMEOUT));
    gridlink_check(gridlink_component(guest, &name));
    printf("guest: %s %.4f\n", name, u[0][0]);
    gridlink_check(gridlink_close(&guest));

    double sent[2], received[2], spent[4];
    gridlink_array both[] = {GRIDLINK_ARRAY(sent, 2), GRIDLINK_ARRAY(received, 2)};
    gridlink_field field = {.name = "rain", .values = GRIDLINK_ARRAY(&rain[0][0][0], 2, 5, 6),
                            .valid = GRIDLINK_ARRAY(&valid[0][0][0], 2, 5, 6)};
    printf("early: %d\n", gridlink_budget(link, "in", "rain", both[0], both[1]));
    gridlink_check(gridlink_get(link, "in", 60, 1, &field, GRIDLINK_NO_TIMEOUT));
    gridlink_check(gridlink_budget(link, "in", "rain", both[0], both[1]));
    printf("budget: %.17g %.17g %.17g %.17g\n", sent[0], sent[1], received[0], received[1]);
    gridlink_check(gridlink_window(link, "in", &a, &b));
    printf("window: %d %d\n", (int)a, (int)b);
    bool repeated = true;
    gridlink_check(gridlink_repeated(link, "in", &repeated));
    printf("repeated: %c\n", repeated ? 'T' : 'F');
    bool truths[3];
    gridlink_check(gridlink_has_sources(link, "in", &truths[0]));
    gridlink_check(gridlink_due(link, "in", 60, &truths[1]));
    gridlink_check(gridlink_due(link, "in", 61, &truths[2]));
    printf("truths: %d %d %d\n", truths[0], truths[1], truths[2]);
    gridlink_check(gridlink_grid_mask(domain.grid, CELLS(cells), CELLS(sea)));
    printf("bits: %d %d %d %d\n", valid[0][0][0], valid[0][0][1], sea[0][0], sea[0][1]);
    gridlink_check(gridlink_timing(link, &spent[0], &spent[1], &spent[2], &spent[3]));
    printf("timing: %g %g %g %g\n", spent[0], spent[1], spent[2], spent[3]);
    gridlink_check(gridlink_explain(link, "thinking"));
    gridlink_check(gridlink_vouch(link));
    gridlink_check(gridlink_detached(link, &truths[0]));
    gridlink_check(gridlink_detach(link));
    gridlink_check(gridlink_detached(link, &truths[1]));
    if (truths[0] || !truths[1]) return 3;
    gridlink_check(gridlink_abort(&link, "the wind has dropped"));
    return link != NULL;
}
