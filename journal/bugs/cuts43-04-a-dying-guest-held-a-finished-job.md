# A guest that kept dying held a finished job for ever

`cuts43/04`, caused by the fix of `tools40/01`.

**Found by** an independent tester (a model) of the mended fixes to cuts and jobs.

**How it showed.** A loop started the guest again after each SIGKILL, and it never made a read. The job never ended.

**Cause.** Each death put the status in doubt, which began the guest's `lost` anew.

**Fix.** Only silent brokers do. Since `jobs41/05`, a lost guest is awaited anyway.

**Cost.** None.

**Test.** `test_one_that_keeps_dying_and_makes_no_read_is_dropped`, in `tests/launch/test_last_reads_of_guests.py`. It was seen to fail without the fix.
