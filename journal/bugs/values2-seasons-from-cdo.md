# Seasons from `cdo yseasmean` were a month late or more

A lead of the tester of `values2`.

**Found by** an independent tester (a model) of the fixes to values and files.

**How it showed.** CDO 2.1.1 dated the seasons of monthly means in mid-February, May, August and November, with no
bounds or `cell_methods`.

**Cause.** Nothing but the file's `history` says that they are seasons.

**Fix.** Four records with no bounds and `yseas` in their history are refused, unless they are dated in the seasons'
middle months. If they are dated at the ends of months they are means, which need `--stamped`. Left: a file without that
history, or with a file for each season, cannot be told from snapshots.

**Cost.** Such files need bounds or new dates.

**Test.** tests/bindings/test_forecasts_and_means.py.

**A later fix.** The dates are sign enough, with no history and in any number of files. Four records with no bounds, of
which three or more lie in February, May, August and November, are refused unless they are `time: point` or `--stamped`
is given. CDO 2.1.1 and 2.5.0 both date seasons so, from stamps at the start, middle or end of the month. Quarters that
are rightly dated in those months now have to say so. Test: tests/bindings/test_each_record_as_meant.py.
