# Ice cover with flags for land was held

`reports/14`

**Found by** an independent tester (a model), in 0.4.0.

**How it showed.** Concentration stayed at 0.2 all day under `--between linear`.

**Cause.** Any `flag_meanings` made a variable classes.

**Fix.** It is not classes if all its `flag_values` are missing values or outside its valid range.

**Cost.** None to speak of.

**Test.** tests/bindings/test_forcing_labels.py.
