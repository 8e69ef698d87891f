# Seasons of snapshots in a file each were late

`values3/09`

**Found by** an independent tester (a model) of the fixes to values and files.

**How it showed.** `cdo yseasmean` and then `splitseas` gave values 45 days late.

**Cause.** The history was heeded only in a file of four records, and CDO had kept its input's `time: point`.

**Fix.** It is heeded in a series of four, however it is split.

**Cost.** None.

**Test.** `test_seasons_of_snapshots_are_refused_in_a_file_each`.
