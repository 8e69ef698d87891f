# Crashes at two steps passed for one that recurs

`jobs/05`

**Found by** an independent tester (a model) of supervised jobs and Slurm.

**How it showed.** Crashes at t=18 and then at t=11 ended the run.

**Cause.** A crash's place was its first unsaved put, which stands still through a replay.

**Fix.** The place is the checkpoint, and the last call and reads of the rank that left first.

**Cost.** None.

**Test.** `test_crashes_at_two_steps_are_not_taken_for_one`, in `tests/launch/test_what_counts_as_finished.py`.
