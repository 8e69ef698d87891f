# A put took a rounded missing-value mark for data

**Found by** a developer (a model), from a lead of an independent tester (a model) of the clients.

**How it showed.** An xarray of float64 with `missing_value = float32(1e20)` was read as 1e20, valid, with no error. So were values
that had once been in 32 bits under a mark in 64, a mark written as text, and any of these after `xarray.open_dataset`, which compares
exactly and then moves the mark to `encoding`.

**Cause.** Files were read by one rule, which allows for rounding either way, and puts by another, which mended only float32 values.

**Fix.** Both use `grids/marks.py`. Of a mark in `encoding` only the rounded forms count. The exact one has been decoded already, so
a value that equals it was set since, as by `fillna(0)` under a `_FillValue` of 0.

**Cost.** One more pass over a labelled array whose `encoding` has a mark that 32 bits would round. Plain arrays are untouched.

**Test.** tests/bindings/test_marks_of_labelled_puts.py. Its tests of marks were seen to fail without the fix.
