# Crashes days apart passed for one that recurs

`cuts/13`

**Found by** an independent tester (a model) of checkpoints and rewinds.

**How it showed.** A model that puts monthly failed on days 5 and 20, and the run ended.

**Cause.** A crash's place came from its outputs alone, whatever checkpoints lay between.

**Fix.** As for [`jobs/05`](jobs-05-two-crashes-pass-for-one.md).

**Cost.** None.

**Test.** `test_crashes_at_two_steps_are_not_taken_for_one`, in `tests/launch/test_what_counts_as_finished.py`.
