# An edit gave outputs to a rank that had left

**Found by** a lead of an independent tester (a model) of the fixes to cuts. The fix of `cuts31/03` caused it, so no release has it.

**How it showed.** A reader's checkpoints had gone on without one rank. `check` accepted an edit that gave the reader an output. By the
code, that rank would then have been told a `restart_time` for which it has no restart file.

**Cause.** The edit dropped `left_at`, since only components without outputs may lose ranks.

**Fix.** The edit is refused before anything is changed. No time would do: the rank has no later state, and the run has no earlier steps.

**Cost.** None.

**Test.** `test_no_edit_gives_it_outputs_for_which_it_has_no_state` in tests/runs/test_ranks_that_detach_alone.py. I saw it fail without the fix.
