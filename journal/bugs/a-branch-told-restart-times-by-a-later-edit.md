# A branch told where components begin by an edit that it does not have

**Found by** a developer (a model), by reading.

**How it showed.** An edit gave a reader checkpoints, and the run was branched at a cut from before that. `branch` printed that the reader begins again at the cut, though in the
branch it takes no checkpoints and reads on from its lag. The branch itself was right.

**Cause.** The lines were made from the run's present state, and the branch from the earlier state that has the cut.

**Fix.** Both come from that earlier state.

**Cost.** None.

**Test.** `test_a_branch_says_where_components_begin_by_the_run_file_that_it_gets` in tests/runs/test_rewind_past_an_edit.py. I saw it fail without the fix.
