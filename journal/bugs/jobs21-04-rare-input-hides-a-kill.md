# One rare input hid a killed reader

`jobs21/04`

**Found by** an independent tester (a model) of supervised jobs and Slurm. It is what the fix of `jobs/14` had left.

**How it showed.** A reader behind a pipe was killed at t=21 of 24, after the last read of its second input. The job
gave 0.

**Cause.** A rank had stopped short only if all its streams had steps left.

**Fix.** One stream is enough, if its next step is not before the rank's last call. A stream that the program has left
alone falls behind, and does not count.

**Cost.** None.

**Test.** `test_an_input_that_has_ended_hides_no_death_among_the_reads_of_another`, in
`tests/launch/test_closes_and_crashes.py`.
