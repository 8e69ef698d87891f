# Corners past a pole spoiled `SCRIPR CONSERV` everywhere

`psmile/06`

**Found by** an independent tester (a model) of the OASIS library.

**How it showed.** The equator got 256 K for 300.

**Cause.** `FileGrid.cells` ignored the faults of boxes, and silently masked other faulty cells.

**Fix.** Corners end at the pole. An unmasked cell that is nowhere, too large or crossed is refused by name. One with no
area is still masked.

**Cost.** A grid with such a cell needs that masked, or a map file.

**Test.** `test_cells_end_at_the_pole_that_their_corners_pass`,
`test_a_cell_that_is_nowhere_is_refused_unless_it_is_masked`, in `tests/oasis/test_weights_of_odd_grids.py`.
