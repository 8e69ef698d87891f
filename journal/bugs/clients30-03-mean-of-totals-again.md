# CDO's mean of totals still passed for their sum

`clients30/03`

**Found by** an independent tester (a model) of the clients and connectors.

**How it showed.** 4 mm was put for 124, after a `mulc,1000`, a `ymonmean` or a merge.

**Cause.** Any multiplication excused the mean, and the history was not read past a climatology or a merge.

**Fix.** Only a later multiplication by the days, or by a whole number other than a power of ten, excuses it. A
climatology is refused if what went into it was shorter, by the history or by its bounds and dates. A merge keeps its
first file's history, which holds for its first variable.

**Cost.** A `ymonmean` of monthly totals that are dated at their end is refused too, with the remedy.

**Test.** tests/bindings/test_totals_and_means.py, `test_cdos_mean_of_totals_is_not_taken_for_their_sum`.

That refused some true totals: see `values31/06`.

**What cannot be told.** A merge drops the history of its other files. Their labels are then all there is.
