# After `--remask`, a lagged read through a map lost the cells that were masked now

`methods/06`

**Found by** an independent tester (a model) of regridding and combining.

**How it showed.** 60 of 72 m3 s-1 arrived, and the budget said that 60 were sent. This was also the first half of K67.

**Cause.** An input with `weights` was given no seams.

**Fix.** It has seams like any other, so the old mask applies on top of the map. A new map that leaves out a cell of a saved
step is refused, and the message says to make it with the cells of both masks.

**Cost.** One more plan for each seam. A map and a coast can no longer narrow together while a step is unread.

**Test.** The two tests of maps in tests/runs/test_masks_that_an_edit_owes.py.
