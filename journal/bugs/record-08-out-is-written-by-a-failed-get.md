# A get that timed out had filled its `out` array

`record/08`

**Found by** an independent tester (a model) of the record of clients' calls.

**How it showed.** Just after a failover, a get raised `Timeout`, and its array held another input's values.

**Cause.** That of `record/06`. Besides, the frame was built straight into `out`, before anything vouched for its rows.

**Fix.** Every frame is built in the link's own memory, and copied into `out` only once the read is made. The code that
built in place is gone.

**Cost.** A get with `out=` copies its frame once, and needs memory for one frame.

**Test.** `tests/runs/test_what_a_rank_trusts.py`, the two tests that end in `its_array` and `as_it_was`.

**What failed.** Checking the word first is not enough, since a seal can come in the middle of a build. Nor is copying
only when there is a `timeout`: any wait may end in an error.
