# A climatology without bounds was half a month late

`clients6/06`

**Found by** an independent tester (a model) of the clients.

**How it showed.** `cdo setyear,1990 -ymonmean` of snapshots stood at each month's last snapshot.

**Cause.** `setyear` drops the bounds, and the history was heeded only with them, or for seasons.

**Fix.** By its history, such a file is of means if its months are dated from the 28th on, or its days after noon. It is then refused
without `--stamped`. Moving the records unasked would be wrong for a climatology of one snapshot a day.

**Cost.** Those files need `--stamped end`.

**Test.** `tests/bindings/test_short_climatologies.py`.
