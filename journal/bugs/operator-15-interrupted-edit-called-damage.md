# `check` called an interrupted edit damage

`operator/15`

**Found by** an independent tester (a model) of edits, backups and the upgrade.

**How it showed.** It advised restoring the steps from a copy, which would have lost some.

**Cause.** It did not look for a handover.

**Fix.** It says that a change was interrupted, and that `up` ends it.

**Cost.** None.

**Test.** `test_check_calls_an_interrupted_edit_so_and_not_damage` in tests/runs/test_edits_and_the_users_files.py.
