# A gain after an edit or a branch read cells that were never kept

`tools6/05`

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** Runoff gained `extensive`, and its first lagged read had half the total, with no error.

**Cause.** The check went by the stored plans, of which an untaken carryover has none, and by producer ranks, though
a new rank may have some cells of a read and not others.

**Fix.** If any read has cells that an edit filled in, the launcher plans the input as it was and as it will be, and
compares their source cells. If there are new ones, every read still to be made must be whole.

**Cost.** Two plans in the launcher, at such a gain.

**Test.** `tests/runs/test_edit_upon_edit.py`.
