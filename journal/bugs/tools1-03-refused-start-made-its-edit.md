# A refused `up` had already made its edit

`tools1/03`

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** `up --brokers 2` exited with 1, but a removed consumer's steps were gone.

**Cause.** The arguments were checked after the run was carried over.

**Fix.** They are checked first, also under Slurm.

**Cost.** None.

**Test.** `test_a_start_that_is_refused_has_made_no_edit` in tests/runs/test_files_of_an_edit.py.
