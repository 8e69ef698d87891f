# The viewer's numbers ran into their units, and lost their differences

`viewer/02`

**Found by** an independent tester (a model), in a browser.

**How it showed.** The value 2 read "2 1", values from 101325.004 to 101325.039 all read 101325, and a field below
1e-300 had no scale.

**Cause.** Units were appended as they were, numbers had six digits, and a range under 1e-300 counted as none.

**Fix.** The unit 1 is left out, and others that begin with a digit are bracketed. The digits grow with what the map's
extremes have in common. Ranges, ticks and means hold down to the subnormal numbers.

**Cost.** None.

**Test.** `tests/apps/test_viewer_is_truthful.py`, `test_numbers_keep_their_units_apart_and_their_differences`, in
Chromium. `test_viewer.py` pinned "35.9535 1e-3", and now expects the brackets.
