/* Closes before its first put, and exits with the status argv[2]. */
#include <gridlink.h>
#include <stdlib.h>

int main(int argc, char **argv) {
    gridlink_domain domain = {0};
    gridlink_link *link;

    gridlink_check(gridlink_grid_from_file(&domain.grid, argv[1]));
    gridlink_check(gridlink_join(&link, "model", 0, NULL, 1, &domain));
    gridlink_check(gridlink_close(&link));
    return atoi(argv[2]);
}
