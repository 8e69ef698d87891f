# After a cancelled job, an archiver's last read counted as unwritten

`lab/15`

**Found by** an independent tester (a model) of a lab's daily work.

**How it showed.** Removing a field was refused, though the archiver had written everything and closed in the job before.

**Cause.** A new job voids a close, and `unfinished` looked only at that.

**Fix.** It goes by the cursor's `finished` as well.

**Cost.** None.

**Test.** `test_a_job_that_a_consumer_never_joined_leaves_its_last_read_finished` in
tests/runs/test_reads_that_an_edit_owes.py.
