# Long after a restore, a moved run was refused its archive

`tools20/03`

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** The next rewind ended the chain.

**Cause.** The signature of the abandoned life was never removed, and later passed for a twin's.

**Fix.** The first job after a restore removes it.

**Cost.** None.

**Test.** `test_a_restored_run_may_later_move_to_another_file_system` in tests/apps/test_archive_follows_the_present_history.py.
