# An xarray field was put right by one rank, and transposed by another

`clients/08`

**Found by** an independent tester (a model) of the clients.

**How it showed.** With the dimensions (nlon, nlat) and no coordinates, an oblong tile was right, and a square one was
mirrored in its diagonal.

**Cause.** An oblong tile was ordered by its shape. A square one was ordered by a few known names, and any others were
taken as given.

**Fix.** `grids/dimensions.py` knows the names of more models, and CF's `axis`. Names that settle the order do so on
every tile. Where they do not, shape never transposes a rank's part of a grid, so a transposed array is refused by
square and oblong ranks alike. Names do not settle it if none is known, if they are `i` and `j` (which a matrix uses the
other way round), or if the grid is not rectilinear (its rows are just the first dimension of its corners).

**Cost.** An oblong part of a grid that 0.4.0 transposed by its shape alone is now refused. So is a square one with
unknown names, even if it was in the right order.

**Test.** `tests/bindings/test_arrays_as_meant.py`, `test_names_order_every_tile_alike` and
`test_a_transposed_array_that_names_do_not_settle_is_refused_by_every_rank`.

**Other options.** More names alone leave the bug for the next model's. Refusing unknown names on every rank, whatever
their order, would stop programs whose oblong tiles are in the order of their cells, which is not ambiguous. So those
are taken, and only a square tile of such a program is refused. xarray's default names say nothing, so such an array is
taken as a numpy array is.
