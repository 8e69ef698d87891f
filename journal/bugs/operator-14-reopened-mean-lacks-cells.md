# After `--remask` and a rewind, a mean lacked cells that its new puts had

`operator/14`

**Found by** an independent tester (a model) of edits, backups and the upgrade.

**How it showed.** A stand-in was ahead at the edit. After a rewind into one of its saved windows, the new cell stayed
missing.

**Cause.** That window stayed in a seam with only the old mask's cells.

**Fix.** Where a cut may fall among saved puts, each seam has an empty twin with the cells of both masks. A rewind moves the
window that it opens to the twin.

**Cost.** A flag for each cell and twin. A twin is planned only once it has a read. Seams that 0.6.0 made have no twins,
so a start makes an edit by itself (`cuts31/04` says which). If the run cannot take an edit then, it warns,
and each later start tries again.

**Test.** `test_a_mean_that_a_rewind_opens_again_has_the_cells_of_both_masks` in tests/runs/test_masks_that_an_edit_owes.py.

**What failed.** Giving both masks to every such window, as first proposed, was dropped on paper: with no rewind the new cell
is then invalid, not masked, and loses its `fill`. The test checks that too.
