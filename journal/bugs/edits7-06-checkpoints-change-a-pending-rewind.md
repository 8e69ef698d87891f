# Gaining or losing checkpoints changed what an earlier rewind kept

`edits7/06`, `edits7/07`

**Found by** an independent tester (a model) of edits.

**How it showed.** An edit, a job that nobody joined, a rewind, and an edit of a lagged consumer's `checkpoint_every`. A gain
lost three unread steps, and a loss skipped the reads that were to be made again.

**Cause.** A rewind reaches a carryover only at the join, and then goes by the new run file.

**Fix.** The second edit is refused until both components have joined, if it moves the first read after the cut. A consumer
that gains checkpoints past every put before the cut is let through. Rewinding the carryover's files in the edit was not tried.

**Cost.** One more job, in which the ranks join and close. It is asked even where nothing would have been lost.

**Test.** `tests/runs/test_what_an_edit_leaves_to_the_past.py`.
