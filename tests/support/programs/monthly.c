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
            gridlink_receipt receipt;
            int64_t complete;
            if (t == 31 * 86400) {
                gridlink_check(gridlink_checkpoint(link, t));
            } else { /* Close finishes a job's last. */
                gridlink_check(gridlink_checkpoint_nowait(link, t, &receipt));
                if (t < end) gridlink_check(gridlink_wait(receipt));
            }
            gridlink_check(gridlink_restart_time(link, &complete));
            if (t < end && complete != t) return 1;
            printf("day %d\n", (int)(t / 86400));
        }
    }
    gridlink_check(gridlink_close(&link));
}
