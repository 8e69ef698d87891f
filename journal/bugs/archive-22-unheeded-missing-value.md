# A `missing_value` that marked nothing was ignored

`archive/22`

**Found by** an independent tester (a model) of the archive and forcing files.

**How it showed.** With the text "-999.f", -999 was put as data.

**Cause.** Text that is no number gave no marks.

**Fix.** Forcing and `initial` files are refused for such text, in a valid range too, and for a packed variable's mark
that only an unpacked value could have. The message gives the packed number.

**Cost.** Such files must be mended. Parsing them would have changed the masks of grids that runs have stored.

**Test.** tests/bindings/test_totals_and_means.py, `test_a_missing_value_that_would_mark_nothing_is_refused`.
