# Mending gave a copy's records a checkpoint that its steps lacked

`edits21/04`

**Found by** an independent tester (a model) of the fixes to edits and backups.

**How it showed.** The disk that was copied last had heard of one model's next checkpoint. Every start raised
`DataLost`. 0.6.0 failed too.

**Cause.** The fix of `operator/02` put that checkpoint on record, and did not rewind, since it was no cut yet.

**Fix.** That of `edits21/03`.

**Cost.** None besides.

**Test.** `test_it_goes_on_from_the_cut_that_its_steps_reach` in tests/runs/test_slow_copies_of_a_live_run.py.

**Open.** Such a copy is still refused if it has no cut to go back to. The late disk may have released steps that the
earlier checkpoint needs. No fix was tried. tests/known_issues/test_what_a_start_refuses.py has the expected failure.
