# A field whose `y` ran north to south passed after a bare field

`clients/15`

**Found by** an independent tester (a model) of the clients.

**How it showed.** The second field of a put was saved upside down. Alone, it was refused.

**Cause.** A checked order was remembered by dimensions and shape, so a later array's axes were not looked at.

**Fix.** It is remembered with the values and attributes of all the axes. Axes are also checked when an array has only
one of longitude and latitude.

**Cost.** Each labelled put compares its axes with the last.

**Test.** `tests/bindings/test_arrays_as_meant.py`, `test_an_axis_is_checked_whatever_came_before`.
