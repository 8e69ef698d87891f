# A rewind after edits gave half a mean

`tools13/03`

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** `checkpoint_every` went from 1 to 9, and cuts at 4 and 9 were kept. After an edit of a mean's field, another edit and a
rewind to 9, the mean over the cut lacked its earlier put, with no error.

**Cause.** An edit took the cuts to be the oldest and each period after it: 4 and 13. So it dropped the old fields, which the cut at 9
needed.

**Fix.** It takes the kept cuts, and the period's multiples from the oldest on.

**Cost.** None.

**Test.** `test_a_cut_of_an_earlier_period_hides_no_later_one`, in `tests/runs/test_cuts_after_several_edits.py`.
