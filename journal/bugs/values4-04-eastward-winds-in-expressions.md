# A stand-in's eastward winds were turned

`values4/04`

**Found by** an independent tester (a model) of values, maps and merges.

**How it showed.** On a grid with an angle, a vector of `-u` and `-v` arrived turned, though the files said eastward and
northward. So did a guest's vector.

**Cause.** The files' names overruled the grid's angle only for plain pairs in the run file's `vectors`.

**Fix.** The fields of a computed vector count too. With no vector in the run file, eastward names decide unless another
pair could be a guest's vector along the grid: one that is named so, or two variables with no standard name.

**Cost.** A run that 0.4.0 began keeps its grid's angle, with the usual warning.

**That last case.** A grid has one angle, and a guest is not known in advance. So the stand-in notes such fields in the run's folder, and `attach`
refuses a vector of them (`test_a_guest_is_refused_a_vector_that_would_be_turned_twice`). Turning them to the grid's axes would spoil them for readers of single
fields, and naming them in the registration would lock stored runs out.

**A guest that comes first** saw no note. It now looks again when its first frame of each input has come, before that is handed over, and every rank of
the stand-in writes the note before it puts (`test_a_guest_that_comes_first_is_refused_such_a_vector_at_each_get`).

**A guest with another folder** saw no note. The note is now in the component's record, which edits carry over. Unlike a role, it is not cleared when rank 0 joins, since other ranks may have put by then.
A guest that reads vectors asks the coordinator for it at `attach` and at each input's first get.

**Test.** `test_eastward_winds_are_not_turned_though_no_pair_names_them`.
