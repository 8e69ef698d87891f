# An edit dropped the read that an archiver rank was writing

`connectors/13`, `experiments/04`

**Found by** an independent tester (a model) of the connectors.

**How it showed.** After an edit of another component, one day had no file.

**Cause.** Reads were carried over from the slowest rank's first unread one, and not from its last.

**Fix.** The last read is kept for a consumer that keeps its cells. With other ranks or cells the edit is refused if that read is
gone for the others' cells, unless the rank has closed.

**Cost.** A consumer without checkpoints that was stopped in mid-read may need one more job before its ranks can change.

**Test.** `test_the_read_that_the_slowest_rank_was_working_on_is_kept_or_the_edit_refused` in
tests/runs/test_edits_keep_every_read.py.
