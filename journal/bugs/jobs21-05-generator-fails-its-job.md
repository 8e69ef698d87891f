# A generator that had read everything failed its job

`jobs21/05`

**Found by** an independent tester (a model) of supervised jobs and Slurm. It came from the fix of `jobs/14`.

**How it showed.** A generator held the `with` block, and its caller took exactly all frames. It "had left on
GeneratorExit", and the job gave 1.

**Cause.** Every abort counted as a crash.

**Fix.** `GeneratorExit` counts as an end without a close. A rank without outputs that has made every read has finished,
unless it [died of the error](jobs21-03-finally-behind-a-pipe.md).

**Cost.** A reader that calls `abort` after its last read, with its status hidden, counts as finished, as in 0.6.0.

**Test.** `test_a_harmless_exception_after_the_last_read_is_no_crash`, in `tests/launch/test_closes_and_crashes.py`.
