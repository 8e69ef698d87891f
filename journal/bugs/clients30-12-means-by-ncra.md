# Daily means by `ncra` were refused

`clients30/12`

**Found by** an independent tester (a model) of the clients and connectors.

**How it showed.** Means of hourly snapshots, dated 11:30 with no bounds, needed `--stamped`. 0.6.0 took them.

**Cause.** The fix of archive/14 made them means, and only noon counted as a day's middle.

**Fix.** So do 11:30 and 10:30. 09:00 may be a day's end, and a day round 12:30 would miss its midnight, so those are still asked about.

**Cost.** None.

**Test.** tests/bindings/test_totals_and_means.py, `test_ncos_mean_of_a_days_snapshots_is_dated_just_before_noon`.
