# A slow crash detached a reader for good

`jobs21/02`

**Found by** an independent tester (a model) of supervised jobs and Slurm. It came from the fixes of `jobs/13` and
`calls/02`.

**How it showed.** A reader with `detach_on_close` closed in `finally`, and took over half of `lost` to exit with 1. It
had 5 of 24 reads.

**Cause.** The clock confirmed every close, even one during an exception.

**Fix.** Only an exit confirms such a close.

**Cost.** A reader that closes during an exception and lives on holds its producers, for up to `stalled`.

**Test.** `test_a_crash_detaches_nothing_however_long_it_takes`, in `tests/launch/test_closes_and_crashes.py`.
