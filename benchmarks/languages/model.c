/* The same as model.py. */
#include <gridlink.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>

enum { FIELDS = 20 };

static double now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec + 1e-9 * time.tv_nsec;
}

static void save(char **argv, const char *what, const double *values, size_t count) {
    char name[100];
    snprintf(name, sizeof name, "%s.%s.%s", argv[1], argv[4], what);
    FILE *file = fopen(name, "wb");
    fwrite(values, sizeof *values, count, file);
    fclose(file);
}

int main(int argc, char **argv) {
    long columns = atol(argv[2]), rows = atol(argv[3]), rank = atol(argv[4]), ranks = atol(argv[5]);
    long steps = atol(argv[6]), first = columns * rows * rank / ranks;
    long count = columns * rows * (rank + 1) / ranks - first;
    double lon[columns + 1], lat[rows + 1], times[steps];
    double *out = calloc(FIELDS * count, sizeof *out), *in = calloc(FIELDS * count, sizeof *in);
    int64_t *cells = calloc(count, sizeof *cells);
    char names[FIELDS][4];
    gridlink_field sent[FIELDS], received[FIELDS];

    for (long i = 0; i <= columns; i++) lon[i] = 360.0 * i / columns;
    for (long j = 0; j <= rows; j++) lat[j] = 180.0 * j / rows - 90;
    for (long n = 0; n < count; n++) cells[n] = first + n;
    for (int k = 0; k < FIELDS; k++) {
        for (long n = 0; n < count; n++) out[k * count + n] = (cells[n] + k) / 7.0;
        sprintf(names[k], "f%02d", k);
        sent[k] = (gridlink_field){names[k], GRIDLINK_ARRAY(out + k * count, count)};
        received[k] = (gridlink_field){names[k], GRIDLINK_ARRAY(in + k * count, count)};
    }

    gridlink_link *link;
    gridlink_domain domain = {.cells = GRIDLINK_ARRAY(cells, count)};
    gridlink_check(gridlink_rectilinear(&domain.grid, GRIDLINK_ARRAY(lon, columns + 1),
                                        GRIDLINK_ARRAY(lat, rows + 1), NULL));
    gridlink_check(gridlink_join(&link, argv[1], rank, NULL, 1, &domain));
    for (long t = 0; t < steps; t++) {
        double begin = now();
        out[0] = t;
        gridlink_receipt receipt = 0;
        gridlink_check(t % 4 < 2 ? gridlink_put(link, "out", t, FIELDS, sent)
                                 : gridlink_put_nowait(link, "out", t, FIELDS, sent, &receipt));
        gridlink_check(gridlink_get(link, "in", t, FIELDS, received, GRIDLINK_NO_TIMEOUT));
        if (receipt) gridlink_check(gridlink_wait(receipt));
        times[t] = now() - begin;
    }
    gridlink_check(gridlink_close(&link));
    save(argv, "frame", in, FIELDS * count);
    save(argv, "times", times, steps);
}
