# `Grid.lon` showed a damaged copy of a large grid

**Found by** writing zeros over 4 KiB of a file in the run's `grids/`.

**Cause.** Only `cells()` checked [the copy's hashes](../mapped-grids.md). `lon` and `lat` were plain attributes that lay in the copy.

**Fix.** All the arrays are private. `lon` and `lat` check the whole copy at their first use, and go back to the grid's own file if it is damaged.

**Test.** `test_no_attribute_shows_a_damaged_copy`.
