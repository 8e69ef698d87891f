# The oracle of combinations did not allow for a rounding in kelvin

`tests.chaos.combinations`, seed 550542

**Found by** `make promises` on a new seed, run by a developer (a model).

**How it showed.** A mean of a float32 scalar, read in `degC`, was 13.118311 for 13.118295. The seed fails at 3fd3cbdb too.

**Cause.** The test's fault. A field is converted last, after regridding as the manual says, so the mean was rounded to 32 bits near 286 K. That is up to
1.5e-5, the resolution of the puts themselves. The test allowed a millionth of the value in `degC`, which is less below 15 °C.

**Fix.** Just such fields get that half unit in the last place on top. [A second reader](../second-readings.md) has judged this.

**Cost.** None.

**Test.** That seed.
