# A daily climatology was held half a day late

`clients30/08`

**Found by** an independent tester (a model) of the clients and connectors.

**How it showed.** With `--between hold`, each midnight's put of `cdo ydaymean -daymean` was yesterday's mean.

**Cause.** A record of doubtful kind was not asked about if it was dated in the middle. That is harmless only for
interpolation.

**Fix.** A held one with no bounds needs `--stamped`.

**Cost.** So does any unlabelled series without bounds that is held under `--cycle`.

**Test.** tests/bindings/test_totals_and_means.py, `test_a_held_climatology_that_is_dated_at_noon_is_asked_about`.
