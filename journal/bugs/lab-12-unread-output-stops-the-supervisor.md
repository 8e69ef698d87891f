# Unread output stopped the supervisor

`lab/12`

**Found by** an independent tester (a model) of a lab's daily use.

**How it showed.** Behind `| less`, `run` ignored SIGTERM and restarted nothing.

**Cause.** It wrote in the loop that supervises.

**Fix.** In `run` and `broker`, a thread writes both standard streams from one bounded queue, and drops what it cannot
write (`util/outlet.py`).

**Cost.** Up to 128 MiB of memory while nobody reads. A job that has ended still waits to be read, unless it was
signalled.

**Test.** `test_output_that_is_not_read_holds_no_job`, in `tests/launch/test_odd_surroundings.py`.
