# Some directions turned the long way

`methods/02`

**Found by** an independent tester (a model) of regridding and combining.

**How it showed.** 350 to 10 degrees passed through 180, for `direction_of_sea_ice_velocity`.

**Cause.** Only names that end in a direction counted.

**Fix.** Any name in degrees with the word direction, azimuth, course or orientation counts, unless it is of a spread,
an error or a tendency.

**Cost.** Values between puts change for those names.

**Test.** tests/bindings/test_totals_and_means.py, `test_a_direction_goes_the_short_way_in_its_own_range`.
