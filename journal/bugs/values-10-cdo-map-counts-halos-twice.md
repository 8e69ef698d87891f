# A map of CDO counted a source's halo twice

`values/10`

**Found by** an independent tester (a model) of regridded values and grid files.

**How it showed.** A sixth of a flux in the repeated columns was lost.

**Cause.** Rows of a `fracarea` map sum to 1, and were scaled to their true fraction before the check for double counts,
which looks at sums.

**Fix.** CDO's weights are proportional to the overlaps, so dropping the links to later copies before the scaling gives
the right map. That was preferred to a refusal, since such files are ordinary. The fraction now also counts a link to a
later copy alone.

**Cost.** One more sort of the links.

**Test.** `tests/plan/test_maps_keep_their_word.py`, against the run's own weights.
