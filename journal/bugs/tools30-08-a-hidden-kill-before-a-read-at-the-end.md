# An archiver that was killed in the last day passed as finished

`tools30/08`

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** Behind a pipe, `run` gave 0 without the last day or the month's mean.

**Cause.** A lagged input's last read is at `run.end`, and a model need not make that.

**Fix.** It counts as left for a rank whose [note](../running-finished-or-missing.md#a-ranks-own-status) shows a kill.

**Cost.** None.

**Test.** `test_a_lagged_reader_that_is_killed_before_its_read_at_the_end_is_restarted`, in
`tests/launch/test_hidden_exits.py`.
