# A reader that had left was started again by a much later rewind

`cuts/16`

**Found by** an independent tester (a model) of checkpoints, rewinds and chains.

**How it showed.** It had tidied its restart files away. Its failures rewound the run again, and ended this job and the
next.

**Cause.** Every task was started again, and was excused only if its output said "StepReleased".

**Fix.** The coordinator records that a detached component has exited. If the last cut is past its checkpoint, no job
and no rewind starts it again.

**Cost.** None.

**Test.** `test_a_reader_that_has_left_before_the_cut_is_not_started_again`, in `tests/launch/test_rewinds_of_a_job.py`.
