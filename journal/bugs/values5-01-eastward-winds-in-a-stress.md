# Eastward winds were still turned for a wind stress

`values5/01`

**Found by** an independent tester (a model) of the fixes to values and files.

**How it showed.** On a grid with an angle, a stand-in's eastward winds were turned if read as `sqrt(u*u + v*v) * u` and so on.

**Cause.** The fix of `values4/04` looked for fields that only one component uses. Here both use both.

**Fix.** It looks for fields that one uses more often. With none, as in a rotation, it takes those named as components.

**Cost.** As for a plain pair, such a vector with no names is refused beside an eastward one on a turned grid.

**Test.** `test_eastward_winds_are_not_turned_though_no_pair_names_them`.
