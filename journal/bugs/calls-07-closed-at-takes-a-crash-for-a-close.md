# `closed_at` took a crash for a close

`calls/07`

**Found by** an independent tester (a model) of the library's calls.

**How it showed.** With `between`, it gave the place of a later crash. The manual's recipe then skipped the read that
was being written.

**Cause.** It was guessed from the last put that the rank had taken at its close.

**Fix.** The holders store the model's own position at each close, as `Cursor.finished_early`.

**Cost.** None.

**Test.** `test_closed_at_is_where_a_reader_between_puts_closed_and_not_where_it_crashed`, in
`tests/runs/test_closing_puts.py`.
