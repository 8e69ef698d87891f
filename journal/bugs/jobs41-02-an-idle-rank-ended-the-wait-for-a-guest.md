# A producer's rank with no cells ended the wait for a guest

`jobs41/02`, which the fix of `clients40/02` missed.

**Found by** an independent tester (a model) of the fixes to jobs.

**How it showed.** That rank put nothing, so no step seemed saved. The job stopped under its guest.

**Cause.** The wait went by the producer's slowest rank. So did the status's `behind`.

**Fix.** The wait goes by the furthest. `behind` leaves out a rank that closed without a call.

**Cost.** If a producer's ranks end at different times, a guest that neither closes nor can read on holds the job for `timeouts.lost`.

**Test.** `test_so_it_does_if_a_rank_with_no_cells_puts_nothing`, in `tests/launch/test_last_reads_of_guests.py`. It was seen to fail without the fix.
