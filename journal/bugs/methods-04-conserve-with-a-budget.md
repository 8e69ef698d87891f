# An input with a map, `conserve` and `budget` could not be read

`methods/04`

**Found by** an independent tester (a model) of regridding and combining.

**How it showed.** Planning failed with a bare ValueError.

**Cause.** The budget's field group inherited `conserved`, so its planes counted twice.

**Fix.** It no longer does.

**Cost.** None to speak of.

**Test.** tests/runs/test_values_of_methods.py, `test_a_conserved_field_has_a_budget`.
