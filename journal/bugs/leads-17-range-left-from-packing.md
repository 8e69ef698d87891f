# A range of packed values masked unpacked ones

A lead of the tester of `archive`.

**Found by** an independent tester (a model) of the archive and forcing files, and confirmed by a developer (a model).

**How it showed.** xarray unpacked a field, and wrote it as floats with its old `valid_min` of 50. Values of 1 and 30 were
then missing, with no word.

**Cause.** A range was applied whatever its type.

**Fix.** A field of floats is refused at a record in which a range of 8 or 16 bits would mask a value.

**Cost.** If such a range is meant, it must be written as floats.

**Test.** tests/bindings/test_totals_and_means.py, `test_a_range_that_may_be_left_from_packing_masks_nothing_unasked`.
