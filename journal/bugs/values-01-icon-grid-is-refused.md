# An ICON grid file was refused as rotated

`values/01`

**Found by** an independent tester (a model) of regridded values and grid files.

**How it showed.** Its `clon` and `clat` have the standard names `grid_longitude` and `grid_latitude`, so a pole was
demanded. Release 0.3.0 read it.

**Cause.** `is_rotated` trusted the standard name alone.

**Fix.** A pair with those names on the same cells is true if nothing in the file speaks of a rotation, and it is in
radians or degrees east and north, or has ICON's names. Plain degrees with no mapping are still refused, since a tool
may have dropped the mapping. The rule is in `is_rotated`, so it holds for areas, masks and UGRID too.

**Cost.** None.

**Test.** `tests/grids/test_files_that_only_look_alike.py`.
