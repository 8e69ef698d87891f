# A Fortran rank with no cells was refused, or given the whole grid

`clients1/23`

**Found by** an independent tester (a model) of the clients.

**How it showed.** `all(33:30)` was refused as having no known size. `[integer ::]` joined as the owner of every cell.

**Cause.** gfortran gives an empty section a negative extent. It gives an empty constructor no address, and `present` is
then false.

**Fix.** A negative extent is 0. For `cells`, gfortran's own descriptor tells an empty constructor, whose bounds begin
at 0, from an array that is not allocated.

**Cost.** An assumed-size array has the extent -1 too, so it now counts as empty, and is refused later, for its shape.

**Test.** `tests/bindings/test_what_fortran_names.py`,
`test_no_cells_are_none_however_written_and_a_scalar_may_be_invalid`.
