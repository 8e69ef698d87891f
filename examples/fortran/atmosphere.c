/* A 6-degree atmosphere in three bands, from north to south and from 180 W.
 * It puts a heat flux, and checks the sea's temperature and the land's outline. */
#include <gridlink.h>
#include <math.h>
#include <mpi.h>
#include <stdio.h>

enum { COLUMNS = 60, ROWS = 30, OWN_ROWS = ROWS / 3 };

static double lon[COLUMNS + 1], lat[ROWS + 1];

static double sea_share(int row, int column) {
    if (lat[row] > 30 || lat[row + 1] < -30 || lon[column] < 0 || lon[column] > 27) return 1;
    return fmax(lon[column + 1] - 27, 0) / 6;
}

static double mean_sst(int row, int t) {
    double north = sin(lat[row] * M_PI / 180), south = sin(lat[row + 1] * M_PI / 180);
    return 300 - 10 * (south * south + south * north + north * north) + t / 86400.0;
}

int main(int argc, char **argv) {
    int rank, wrong = 0, cells[OWN_ROWS][COLUMNS];
    double sst[OWN_ROWS][COLUMNS], sea[OWN_ROWS][COLUMNS];
    float heat_flux[OWN_ROWS][COLUMNS];

    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    int j0 = rank * OWN_ROWS;

    for (int i = 0; i <= COLUMNS; i++) lon[i] = 6.0 * i - 180;
    for (int j = 0; j <= ROWS; j++) lat[j] = 90 - 6.0 * j;
    for (int j = 0; j < OWN_ROWS; j++)
        for (int i = 0; i < COLUMNS; i++) cells[j][i] = (j0 + j) * COLUMNS + i;

    gridlink_domain domain = {.cells = GRIDLINK_ARRAY(&cells[0][0], OWN_ROWS, COLUMNS)};
    gridlink_check(gridlink_rectilinear(&domain.grid, GRIDLINK_ARRAY(lon, COLUMNS + 1),
                                        GRIDLINK_ARRAY(lat, ROWS + 1), NULL));
    gridlink_link *link;
    gridlink_check(gridlink_join(&link, "atmosphere", rank, NULL, 1, &domain));
    gridlink_grid_free(domain.grid);

    gridlink_field out = {.name = "heat_flux",
                          .values = GRIDLINK_ARRAY(&heat_flux[0][0], OWN_ROWS, COLUMNS)};
    gridlink_field in = {.name = "sst",
                         .values = GRIDLINK_ARRAY(&sst[0][0], OWN_ROWS, COLUMNS),
                         .fraction = GRIDLINK_ARRAY(&sea[0][0], OWN_ROWS, COLUMNS)};

    for (int t = 0; t < 86400; t += 1800) {
        bool due;
        gridlink_check(gridlink_due(link, "fluxes", t, &due));
        if (due) {
            for (int j = 0; j < OWN_ROWS; j++)
                for (int i = 0; i < COLUMNS; i++) heat_flux[j][i] = i + 100 * (j0 + j) + t / 3600;
            gridlink_check(gridlink_put(link, "fluxes", t, 1, &out));
        }

        gridlink_check(gridlink_get(link, "sea", t, 1, &in, GRIDLINK_NO_TIMEOUT));
        for (int j = 0; j < OWN_ROWS; j++)
            for (int i = 0; i < COLUMNS; i++) {
                double share = sea_share(j0 + j, i);
                wrong += !(fabs(sea[j][i] - share) < 1e-12);
                wrong += share ? !(fabs(sst[j][i] - mean_sst(j0 + j, t)) < 1e-10) : !isnan(sst[j][i]);
            }
    }
    gridlink_check(gridlink_close(&link));

    MPI_Allreduce(MPI_IN_PLACE, &wrong, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
    if (rank == 0) printf("atmosphere: 48 temperatures read, %d wrong values\n", wrong);
    MPI_Finalize();
    return wrong > 0;
}
