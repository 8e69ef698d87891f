# The domain named "" lent its grid to a named one

`clients/05`

**Found by** an independent tester (a model) of the clients.

**How it showed.** A model that joined with the domains "" and "u", and coupled only on "u", got its field on the main
grid, half a cell away.

**Cause.** `grid`, `cells` and `halo` were each made bare if only the main domain had one, and `join` gives a bare
argument to the only grid in use.

**Fix.** They are bare only if the one domain has no name.

**Cost.** None.

**Test.** `tests/bindings/test_what_fortran_names.py`, `test_each_domain_keeps_its_own_grid`.
