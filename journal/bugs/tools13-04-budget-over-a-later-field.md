# A budget counted over a fraction that its step never had

`tools13/04`

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** One edit added `sea` to an output, and another set `budget = "sea"` on a lagged input. For a step from before the first,
read at once or after a rewind, the budget said that nothing was sent.

**Cause.** The second edit asked whether the last run file had the field, not whether the kept steps have it.

**Fix.** It looks at the kept pieces. If one that is still to be read has the fraction in no cell, the edit is refused. A cut with such a
step is dropped.

**Cost.** That edit reads the input's kept pieces once more. A step whose fraction was put, but invalid in every cell, is treated alike.

**Test.** Those of the budget, in `tests/runs/test_cuts_after_several_edits.py`.
