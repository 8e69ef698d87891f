# The usual recipe for ERA5's daily rain was refused

`clients30/04`

**Found by** an independent tester (a model) of the clients and connectors.

**How it showed.** `cdo daysum -shifttime,-1hour` leaves a first record of one hour, and every day was "a sum over 23h".

**Cause.** As clients30/02. Also, a part of a total was refused though no put needed it.

**Fix.** A first or last total that is shorter than its whole neighbour is left out. A run that needs it is refused,
since the files do not cover it.

**Cost.** None.

**Test.** tests/bindings/test_totals_and_means.py, `test_parts_of_totals_at_the_ends_are_refused_only_if_needed`.
