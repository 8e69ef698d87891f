# A refused get of Fortran or C used up its read

`clients6/08`

**Found by** an independent tester (a model) of the clients.

**How it showed.** A get whose fields differed in a shared `valid` failed, but had written the arrays and counted the read. The mended model went on a step later.

**Cause.** The fix of `clients1/13` raised its error after `link.get` had returned.

**Fix.** It raises in `keep`, before anything is written. Such a get no longer gives its arrays as `out`, since those are filled before `keep`.

A get that fails later, as it notes its read, now also puts back what it has written to `valid`, `fraction` and arrays of another precision.

**Cost.** One copy of those arrays at each get.

**Tests.** `test_fields_of_a_get_share_only_what_they_agree_in`, `test_a_get_that_fails_once_it_has_converted_its_values_puts_the_old_ones_back`.
