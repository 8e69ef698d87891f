# ROMS's dimensions were refused on a square tile

`values2/03`

**Found by** an independent tester (a model) of the fixes to values and files.

**How it showed.** A field of (eta_rho, xi_rho) was refused by the rank whose tile was square.

**Cause.** The fix of `clients/08` refuses a square tile whose names it does not know.

**Fix.** The names of ROMS, and `row` and `col`, are known. Left: other names are still refused on a square tile. Taking
them as given is `clients/08` again.

**Cost.** None.

**Test.** tests/bindings/test_forecasts_and_means.py.
