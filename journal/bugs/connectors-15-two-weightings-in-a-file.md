# One archive file had cells from before and after an edit of `areas`

`connectors/15`

**Found by** an independent tester (a model) of the connectors.

**How it showed.** Three files had 100 in one half and 105 in the other.

**Cause.** Only consumers with checkpoints were checked for reads that the edit would change.

**Fix.** An edit of an input's values is refused while its ranks are at different reads. For the archiver, a read counts only once
the rank has asked for the next, or closed.

**Cost.** The consumer may have to catch up first.

**Test.** `test_values_do_not_change_within_a_read_that_only_some_ranks_have_made` in tests/runs/test_edits_keep_every_read.py.
