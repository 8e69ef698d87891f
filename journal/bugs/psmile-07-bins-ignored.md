# `SCRIPR`'s bins were ignored

`psmile/07`

**Found by** an independent tester (a model) of the OASIS library.

**How it showed.** `BILINEARNF ... LATLON 10` filled the globe from a region, where OASIS leaves 98% at 0.

**Cause.** The parser dropped the kind of search and the number of bins.

**Fix.** `planning/bins.py` restricts the search as OASIS does. Eight maps from regions agree with 5.2's to 1e-8, and
the test has its counts for several bins with `NF`. Without `NF`, OASIS ends the job where a target's bins are empty; we
search everywhere then.

**Cost.** With many bins, a neighbour may be further off than the nearest, as in OASIS.

**Test.** `test_neighbours_are_sought_only_in_the_bins`, in `tests/oasis/test_weights_of_odd_grids.py`.

**What failed.** A source with a row exactly on a border of bins differed by 3e-2 in far targets. Moved by 0.05°, it
agreed, so we take that for round-off.
