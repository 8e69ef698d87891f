# A consumer that gained checkpoints read blank frames

`experiments/08`

**Found by** an independent tester (a model) of long experiments.

**How it showed.** A fast rank began at the slowest rank's read, and got every cell masked.

**Cause.** Reads were kept only for each rank's own cells, as for a consumer without checkpoints. With them, any rank may begin at
`restart_time`.

**Fix.** The edit is refused while that read is gone for some cells, also when an earlier edit left the ranks so.

**Cost.** Such a consumer needs one more job first.

**Test.** `test_a_consumer_gains_no_checkpoints_while_its_ranks_are_at_different_reads` in
tests/runs/test_edits_keep_every_read.py.
