# A map under its older name was passed over

`psmile/09`

**Found by** an independent tester (a model) of the OASIS library.

**How it showed.** Other weights were computed, and then hid the user's.

**Cause.** `find_map` took that name only if the longest row had as many links as the entry has neighbours.

**Fix.** It is used whenever the newer name is absent, as in 5.2.

**Cost.** None.

**Test.** `test_a_map_under_its_older_name_is_used_whatever_its_links`, in `tests/oasis/test_weights_of_odd_grids.py`.
