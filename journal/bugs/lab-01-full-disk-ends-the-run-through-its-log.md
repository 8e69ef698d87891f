# A full disk ended the run through its output

`lab/01`

**Found by** an independent tester (a model) of a lab's daily use.

**How it showed.** The job gave 1 with no reason, as it passed on the archiver's word that nothing was lost.

**Cause.** The supervisor forgave only a file server's outages when it wrote a line.

**Fix.** In `run` and `broker`, a thread writes both standard streams from one bounded queue, and drops what it cannot
write (`util/outlet.py`).

**Cost.** Such lines are only in the run's logs.

**Test.** `test_output_that_cannot_be_written_ends_no_job`, in `tests/launch/test_odd_surroundings.py`.
