# After an edit of a period and a rewind, the `initial` file answered reads in mid-run

`operator/13`

**Found by** an independent tester (a model) of edits, backups and the upgrade.

**How it showed.** Two reads came again, as -99 for 20 and 22.

**Cause.** The edit moves the input's first read, and the initial reads with it. Only the cursor hid them, and a rewind
lowered that.

**Fix.** The input itself has `resumes_at`, before which no read is due. For an edit by 0.6.0, which noted none, the run's
first file answers no read after it.

**Cost.** None.

**Test.** `test_the_initial_file_answers_no_read_in_mid_run` in tests/runs/test_reads_that_an_edit_owes.py.
