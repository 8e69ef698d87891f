# A put on other depths was still taken

`values10/05`

**Found by** an independent tester (a model) of the fixes to values.

**How it showed.** `depth(k)` with `axis = "Z"` was not compared with the run file's levels. Nor was a list that had one level three times.

**Cause.** The fix of `clients9/04` looks only at the dimension's own coordinate, and in a list only at one whose values all differ.

**Fix.** The only coordinate with `axis = "Z"` stands in, if the dimension has none with units.

**Cost.** None.

**Test.** `test_a_coordinate_that_is_marked_as_the_axis_is_held_to_the_levels`.

**What is left.** `[sst, sst, sst]` for a mixed layer is right input, and has the same labels as the wrong list. An expected failure in tests/known_issues/test_forecasts_and_means.py shows it.

**Closed.** That list is refused, and the message names `drop_vars`. So is one level that was spread along a new dimension. Any sole coordinate that is marked as vertical
is compared, in a file too.
