/* A member of an ensemble, or with the argument "filter" the component that swaps their values. */
#include <gridlink.h>
#include <stdio.h>
#include <string.h>

static double own[3][2][4], all[2][3][2][4], swapped[2][3][2][4];

#define EACH_VALUE for (int k = 0; k < 3; k++) for (int j = 0; j < 2; j++) for (int i = 0; i < 4; i++)
#define VALUE(member) (1000 * (member) + 100 * k + 10 * j + i)

int main(int count, char **words) {
    double lon[] = {0, 90, 180, 270, 360}, lat[] = {-90, 0, 90};
    gridlink_domain domain = {0};
    gridlink_grid *grid;
    gridlink_link *link;
    int member, members, wrong = 0;

    gridlink_check(gridlink_rectilinear(&grid, GRIDLINK_ARRAY(lon, 5), GRIDLINK_ARRAY(lat, 3),
                                        NULL));
    domain.grid = grid;
    gridlink_check(gridlink_join(&link, words[count - 1], GRIDLINK_FIND_RANK, NULL, 1, &domain));
    gridlink_check(gridlink_member(link, &member, &members));
    if (strcmp(words[count - 1], "filter")) {
        gridlink_field x = {.name = "x", .values = GRIDLINK_ARRAY(&own[0][0][0], 3, 2, 4)};
        EACH_VALUE own[k][j][i] = VALUE(member);
        gridlink_check(gridlink_put(link, "out", 0, 1, &x));
        gridlink_check(gridlink_get(link, "push", 0, 1, &x, GRIDLINK_NO_TIMEOUT));
        EACH_VALUE wrong += own[k][j][i] != VALUE(1 - member);
    } else {
        gridlink_field x = {.name = "x", .values = GRIDLINK_ARRAY(&all[0][0][0][0], 2, 3, 2, 4)};
        gridlink_check(gridlink_get(link, "all", 0, 1, &x, GRIDLINK_NO_TIMEOUT));
        for (int m = 0; m < 2; m++) EACH_VALUE {
            wrong += all[m][k][j][i] != VALUE(m);
            swapped[1 - m][k][j][i] = all[m][k][j][i];
        }
        x.values = GRIDLINK_ARRAY(&swapped[0][0][0][0], 2, 3, 2, 4);
        gridlink_check(gridlink_put(link, "push", 0, 1, &x));
    }
    gridlink_check(gridlink_close(&link));
    printf("%d %d %d\n", member, members, wrong);
}
