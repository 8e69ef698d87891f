# Vectors of an `initial` file were turned twice

`clients13/08`

**Found by** an independent tester (a model) of the clients.

**How it showed.** A model on a grid with an `angle` saved a read's arrays, with no standard names, as its next `initial` file. They were turned again, since the producer's fields were `eastward_wind` and `northward_wind`.

**Cause.** A variable with no standard name took the producer's, which speaks of the producer's axes.

**Fix.** Such a file may mean either, so a rank refuses it if turning would change one of its vectors (see `values14/01`), and names the standard names that say which.

**Cost.** A file with unnamed eastward winds was read rightly, and must now name them.

**Test.** `test_on_a_turned_grid_the_file_must_say_which_axes_its_vectors_have`.
