# A run without its `inheritance/` began again at t=0

`tools1/07`

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** A copy that left the folder out saved steps 0 to 7 again, with other values.

**Cause.** A rank inherited only if the folder existed.

**Fix.** A start is refused if the manifest names a carryover that is gone, for a component that has yet to join.

**Cost.** None.

**Test.** `test_a_run_whose_carryovers_are_gone_does_not_begin_again` in tests/runs/test_files_of_an_edit.py.
