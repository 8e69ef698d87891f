# Gaining `extensive` or `vectors` spoiled a budget's open mean

`tools1/01`

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** The read raised `DataLost`, or each field got its neighbour's `sent`.

**Cause.** The gains were taken as settings, but a budget over a fraction has planes only for plain fields.

**Fix.** A gain that changes those planes is an edit, whose carryover picks the planes by name.

**Cost.** That gain needs a shared folder and a `down`.

**Test.** `test_a_budget_s_open_window_outlasts_what_a_field_gains` in tests/runs/test_edits_keep_every_read.py.
