# A rewind to an edit's cut gave a reader's faster rank its finished reads again

`edits21/10`

**Found by** an independent tester (a model) of the fixes to edits and backups.

**How it showed.** Four reads came again, and four that the slower rank never had were marked `repeated`. 0.6.0 repeated
them too.

**Cause.** The state from before the edit took the slowest rank's place for all the ranks.

**Fix.** Each rank takes its own place, wherever an edit may be made with ranks at different reads. An edit of
`delivery` now may be, unless the input has a budget.

**Cost.** Such a rewind reads the map files and the reader's registrations once more.

**Test.** `test_a_rewind_to_an_edit_leaves_each_rank_of_a_reader_where_it_is` in
tests/runs/test_what_an_edit_leaves_alone.py.

**What failed.** The first fix left the tester's case as it was, since another `delivery` counted as another meaning of
the reads.

Letting the ranks stand apart wherever the same edit is made again was built too
([the patch](../paths/ranks-apart-after-any-edit.patch)). The expected failure passed. But the edit could then no longer
be undone after the rewind, since only some ranks had made a read. That is what such a rewind is usually for, so it was not kept.

**Open.** The ranks still go on from the slowest's place, with the mark, if the edit changed masks, the reader's cells
or what that input means, or if the reader has outputs. Those edits need the ranks at one read.
tests/known_issues/test_steps_after_an_edit.py has the expected failure.
