# Ice categories were taken for rows

`clients/22`

**Found by** an independent tester (a model) of the clients.

**How it showed.** A field of (nj, ni, nc) was scrambled on a rank with as many rows as categories.

**Cause.** The first order that fitted the shape was taken. Only rivals with the same dimension for levels counted as
unclear.

**Fix.** Every order that fits is a rival, unless names or coordinates rule it out. `nj` and `ni` are known names, and
the dimension that is left holds the levels. See `clients/08`.

**Cost.** As for `clients/08`.

**Test.** `tests/bindings/test_arrays_as_meant.py`, `test_names_order_every_tile_alike` and
`test_levels_that_cannot_be_told_from_rows_are_refused`.
