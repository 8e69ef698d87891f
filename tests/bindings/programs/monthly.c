/* Steps by days to the job's end, and prints the day of each checkpoint. */
#include <stdio.h>

#include "gridlink.h"

int main(void) {
    gridlink_link *link;
    int64_t t, end;
    gridlink_check(gridlink_join(&link, "model", 0, NULL, 0, NULL));
    gridlink_check(gridlink_restart_time(link, &t));
    gridlink_check(gridlink_end_time(link, &end));
    for (; t <= end; t += 86400) {
        bool due;
        gridlink_check(gridlink_checkpoint_due(link, t, &due));
        if (due) {
            gridlink_check(gridlink_checkpoint(link, t));
            printf("day %d\n", (int)(t / 86400));
        }
    }
    gridlink_check(gridlink_close(&link));
}
