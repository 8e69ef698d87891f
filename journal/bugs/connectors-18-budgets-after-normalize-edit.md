# After an edit of normalize, a replay's earlier budgets were wrong

`connectors/18`

**Found by** an independent tester (a model) of the connectors.

**How it showed.** `received` was twice what the run gave.

**Cause.** A replay works it out with the label's one run file.

**Fix.** The recorder refuses the folder if an input with a budget has another `normalize` or `areas`, as it does for
other edits.

**Cost.** Such a job records into a new folder.

**Test.** `tests/runs/test_recording_is_faithful.py`, `test_it_does_not_go_on_with_another_normalize_if_it_has_budgets`.
