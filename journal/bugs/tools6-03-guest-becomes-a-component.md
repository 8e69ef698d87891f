# A guest's name could not become a component's

`tools6/03`

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** `check --dir` and `up` ended with a `KeyError`. 0.4.0 took that edit.

**Cause.** The edit took the inputs of a guest that was there at the job's end for the new component's.

**Fix.** It drops all guests' inputs before it looks at anything.

**Cost.** None.

**Test.** `tests/runs/test_what_an_edit_must_notice.py`.
