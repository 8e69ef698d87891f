# A scalar with `valid` could not be put from Fortran or C

`clients/11`

**Found by** an independent tester (a model) of the clients.

**How it showed.** The put failed with a `TypeError`.

**Cause.** The mask was made from `valid == 0`, which for a scalar becomes numpy's shared `nomask`.

**Fix.** The mask is an array of its own.

**Cost.** None.

**Test.** `tests/bindings/test_what_fortran_names.py`,
`test_no_cells_are_none_however_written_and_a_scalar_may_be_invalid`.
