# ROMS's dimensions were refused on a square tile

`values2/03`

**Found by** an independent tester (a model) of the fixes to values and files.

**How it showed.** A field of (eta_rho, xi_rho) was refused by the rank whose tile was square.

**Cause.** The fix of `clients/08` refuses a square tile whose names it does not know.

**Fix.** The names of ROMS, and `row` and `col`, are known. Left: other names are still refused on a square tile. Taking
them as given is `clients/08` again.

**Cost.** None.

**Test.** tests/bindings/test_forecasts_and_means.py.

**Why the refusal stays.** Two models that name their dimensions alike, in opposite orders, make the same call on a square
tile, and one of them would be transposed. The error gives the names to use, and
`test_a_square_tile_with_unknown_names_is_refused_and_the_advice_is_right` follows it. The names of RegCM and GEOS, and
`easting` and `northing`, are now known too.
