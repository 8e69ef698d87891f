# `to_xarray()` replaced the field `snow_fraction`

`clients/01`

**Found by** an independent tester (a model) of the clients.

**How it showed.** It held the valid share of `snow`.

**Cause.** The coordinate `NAME_fraction` was set without a look at the fields' names. A field named like a dimension of
levels, such as `level_2`, clashed too.

**Fix.** A field keeps its name, and the coordinate or dimension gains an underscore.

**Cost.** None.

**Test.** `tests/bindings/test_arrays_as_meant.py`, `test_a_field_keeps_its_name_in_a_dataset`.
