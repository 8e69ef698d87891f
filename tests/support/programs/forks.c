/* Reads a grid file, puts once, and dies. A forked child lives while the file argv[2] exists. */
#include <gridlink.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argc, char **argv) {
    float x[2][2] = {{1, 2}, {3, 4}};
    gridlink_field field = {.name = "x", .values = GRIDLINK_ARRAY(&x[0][0], 2, 2)};
    gridlink_domain domain = {0};
    gridlink_link *link;
    int done[2];
    char byte = 0;

    gridlink_check(gridlink_grid_from_file(&domain.grid, argv[1]));
    printf("plugins: %s\n", getenv("HDF5_PLUGIN_PATH") ? getenv("HDF5_PLUGIN_PATH") : "unset");
    fflush(stdout);
    gridlink_check(gridlink_join(&link, "model", 0, NULL, 1, &domain));
    if (pipe(done)) return 2;
    if (argc > 2 && fork() == 0) {
        if (gridlink_put(link, "out", 0, 1, &field) != GRIDLINK_OK)
            printf("child: %s\n", gridlink_message());
        fflush(stdout);
        if (write(done[1], &byte, 1) != 1) _exit(2);
        while (access(argv[2], F_OK) == 0) usleep(10000);
        _exit(0);
    }
    close(done[1]);
    if (read(done[0], &byte, 1) < 0) return 2;
    gridlink_check(gridlink_put(link, "out", 0, 1, &field));
    _exit(0);
}
