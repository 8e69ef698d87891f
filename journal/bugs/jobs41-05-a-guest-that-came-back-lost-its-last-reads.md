# A guest that failed in the last wait lost its reads

`jobs41/05`, which the fix of `clients40/02` missed.

**Found by** an independent tester (a model) of the fixes to jobs.

**How it showed.** It attached again after a second, as the manual allows, and found the job over with 0.

**Cause.** Only running ranks were awaited.

**Fix.** A lost one with reads left is too, until the coordinator drops it.

**Cost.** A dead guest can hold a finished job for `timeouts.lost`, as it can a producer.

**Test.** `test_so_does_one_that_fails_meanwhile_and_takes_its_place_again`, in `tests/launch/test_last_reads_of_guests.py`. It was seen to fail without the fix.
