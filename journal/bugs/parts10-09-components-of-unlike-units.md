# The archiver added cm/s to m/s as it turned a vector

`parts10/09`

**Found by** an independent tester (a model) of the fixes to archives.

**How it showed.** A file had 75.25 m/s for a wind of 1 m/s. The archiver's grid had an angle, and the components were read in unlike units.

**Cause.** It turns a pair after the units are converted.

**Fix.** Each cross term is scaled by the ratio of the two factors. For equal units that is 1, so no other file changes by a bit.

**Cost.** None.

**Test.** `test_components_in_unlike_units_are_turned_as_one_vector`.
