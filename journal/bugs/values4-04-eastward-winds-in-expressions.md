# A stand-in's eastward winds were turned

`values4/04`

**Found by** an independent tester (a model) of values, maps and merges.

**How it showed.** On a grid with an angle, a vector of `-u` and `-v` arrived turned, though the files said eastward and
northward. So did a guest's vector.

**Cause.** The files' names overruled the grid's angle only for plain pairs in the run file's `vectors`.

**Fix.** The fields of a computed vector count too. With no vector in the run file, eastward names decide unless another
pair could be a guest's vector along the grid: one that is named so, or two variables with no standard name.

**Cost.** A run that 0.4.0 began keeps its grid's angle, with the usual warning.

**What is left.** In that last case a guest's eastward pair is still turned. A grid has one angle, and a guest is not known in advance.

**Test.** `test_eastward_winds_are_not_turned_though_no_pair_names_them`.
