# Between an edit and the joins, saved steps had one copy

`tools1/04`

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** One flipped bit ended the run.

**Cause.** The edit removed both holders' files, and wrote each carryover once.

**Fix.** Each is written twice, and the second is read if the first is damaged. Both are in the run's folder, so they guard
against damage and not against the loss of that disk.

**Cost.** Twice the writing and the space, until the ranks have joined.

**Test.** `test_one_damaged_copy_of_each_carryover_is_passed_over` in tests/runs/test_files_of_an_edit.py.
