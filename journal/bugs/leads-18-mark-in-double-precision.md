# A mark in double precision was put as data

A lead of the tester of `clients30`.

**Found by** an independent tester (a model) of the clients and connectors.

**How it showed.** An undecoded xarray field in single precision arrived with its 1e20 unmasked.

**Cause.** xarray compares values with a `missing_value` of 64 bits as it is.

**Fix.** A put rounds the mark first.

**Cost.** None.

**Test.** tests/bindings/test_arrays_as_meant.py, `test_a_mark_in_double_precision_masks_values_in_single`.
