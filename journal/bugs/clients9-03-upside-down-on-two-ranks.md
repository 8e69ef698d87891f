# An xarray field passed upside down on two ranks

`clients9/03`

**Found by** an independent tester (a model) of the clients.

**How it showed.** A `y` with no units that ran south was refused on one rank, but taken on two. An `x` from −180 on a grid from 0 was taken on any number.

**Cause.** Such an axis was compared only if it was the same set as the rank's own centres.

**Fix.** On a rectilinear grid it is also refused if it has exactly the centres of the mirrored rows or columns, or other centres of the grid at one distance from its own, modulo 360.

**Cost.** Pixel centres 0.5, 1.5 and so on, on a 1° grid that has those centres elsewhere, are refused until that coordinate is dropped.

**Test.** `test_a_ranks_part_of_a_reversed_or_shifted_axis_is_refused`.

**What is left.** Whole numbers that rise by 1 from about 0 or above pass. 0 to 359 on a grid from −180 is the same array whether it holds longitudes or column numbers, and the second is common
and right. An expected failure shows it.

**Closed.** A count that is exactly the rank's centres, reversed or half a turn away, has two readings and is refused; the remedy is to drop it. Forcing and
`initial` files, whose unitless axes were not compared at all, follow the same rule. Other shifts of a count pass, since each rank may number its own columns.

**Refusing every shift was built, and not kept** (K20; [the patch](../paths/counts-held-to-the-cells.patch)). The expected failure in tests/known_issues/test_values.py then passed.
But on a 1° grid, a second rank that numbers its ten columns from 0 was refused. Its cells and its array are just those of that expected failure, where
0 to 9 are longitudes. So no rule serves both.
