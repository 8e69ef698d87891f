# An `initial` file of currents at rest was refused

`values14/01`

**Found by** an independent tester (a model) of values.

**How it showed.** On a grid with an `angle`, a file with u = v = 0 and no standard names raised `ConfigError`. 0.4.0 read it rightly.

**Cause.** The fix of `clients13/08` looked at the angles alone.

**Fix.** The file is refused only if a cell with an angle has a vector that is neither zero nor missing. It costs nothing.

**Test.** `test_on_a_turned_grid_the_file_must_say_which_axes_its_vectors_have`.
