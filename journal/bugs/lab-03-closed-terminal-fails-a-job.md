# A job that outlived its terminal exited with 1

`lab/03`

**Found by** an independent tester (a model) of a lab's daily use.

**How it showed.** It had finished and stopped in good order, and the chain ended without a word.

**Cause.** Its last line raised `EIO`.

**Fix.** In `run` and `broker`, a thread writes both standard streams from one bounded queue, and drops what it cannot
write (`util/outlet.py`).

**Cost.** None.

**Test.** `test_output_that_cannot_be_written_ends_no_job`, in `tests/launch/test_odd_surroundings.py`.
