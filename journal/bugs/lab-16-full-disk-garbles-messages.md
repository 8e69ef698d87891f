# On a full disk, `rewind` gave a traceback, and an edit blamed the run file

`lab/16`

**Found by** an independent tester (a model) of a lab's daily work.

**How it showed.** "DIR holds a different run", before errno 28.

**Cause.** `StoreUnavailable` was not caught, and every `OSError` was worded as a refusal.

**Fix.** Both are reported in one line, as errors of the disk.

**Cost.** None.

**Test.** `test_a_store_that_cannot_be_written_ends_a_rewind_in_one_line` and
`test_check_calls_an_interrupted_edit_so_and_not_damage` in tests/runs/test_edits_and_the_users_files.py.
