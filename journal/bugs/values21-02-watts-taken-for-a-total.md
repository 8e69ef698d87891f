# A flux in watts was taken for a total

`values21/02`

**Found by** an independent tester (a model) of the fixes to values.

**How it showed.** GRIB's `accum`, divided into W m-2, was refused, or held where it should be interpolated.

**Cause.** It came from the fixes of archive/14 and public/06. `is_rate` looked for a period in the text of the units.

**Fix.** It also knows by their dimension the rates that name none: watts, stresses and sverdrups.

**Cost.** A stand-in with totals loads UDUNITS.

**Test.** tests/bindings/test_totals_and_means.py, `test_what_had_accumulated_is_no_total_in_the_units_of_a_rate`.
