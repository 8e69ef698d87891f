# An edit that added strays and a total ended in a traceback

`edits14/01`

**Found by** an independent tester (a model) of the fixes to edits.

**How it showed.** `gridlink up` raised a bare `ValueError`. Nothing was lost.

**Cause.** The fix of `tools13/05` plans an edited input on the cells that last joined. Ranks give their whole grid only
if an input has `strays`, so those cells could not serve.

**Fix.** That trial leaves the strays out if it lacks the grid.

**Cost.** None.

**Test.** `test_one_edit_may_add_strays_and_a_total` in `tests/runs/test_earlier_fields_under_later_settings.py`.
