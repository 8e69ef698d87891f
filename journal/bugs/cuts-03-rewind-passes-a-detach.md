# A rewind to before a detach ended the run for good

`cuts/03`

**Found by** an independent tester (a model) of checkpoints, rewinds and chains.

**How it showed.** With `replay = "rewind"`, a model detached and passed its own checkpoint. Its partner's crash rewound
to an earlier cut, where its gets raised `StepReleased`.

**Cause.** The detach was final at the model's own checkpoint, though the run could still go back past that.

**Fix.** By [the rule for runs that rewind by themselves](../nothing-after-the-cut-is-final.md), its `Detaching` stays
until a cut has passed its last read, and a rewind to before that undoes it.

**Cost.** Its steps for the last cut are kept until the next.

**Test.** `test_a_rewind_takes_back_a_detach_that_has_passed_its_own_checkpoint`, in
`tests/runs/test_nothing_after_the_cut_is_final.py`.

**What failed.** At first a rewind by hand to an older cut still stranded the model. The record now keeps each rank's last
read for good, and such a rewind feeds it again, or is refused if its lagged steps are gone. And a rank's last read was at
first the last put that it had taken, which with `between` may lie after the cut. Each has a test at the end of that file.
