# A rank whose halo differs from its owner's cells was refused after an edit

`numbers/04`, fixed in part.

**Found by** a developer (a model), while trying the fix of `clients9/07` on right input.

**How it showed.** Ranks give their own corners, and one masks a halo cell that its owner does not, or the reverse, as the manual allows. After an edit, the same `join` was told
that its grid had changed.

**Cause.** Such a grid has no digest of its cells. So each cell was compared with one old rank's copy, mostly its owner's.

**Fix.** A rank also passes if its cells and its `halo` are, byte for byte, those that it had. At first `halo` was left out (`values14/04`).

**What is left.** With other cells it is still refused. The old copies of its new halo say nothing, and a carryover does not say which rank owned a masked cell.
Nothing is lost: the old ranks and cells are still taken.

**Tests.** `test_a_halo_that_differs_from_its_owners_cells_passes_an_edit_unless_it_changes`, and `tests/runs/test_invalid_and_unowned_cells.py`.

**Since fixed.** Only the cells outside a rank's halo are compared.
