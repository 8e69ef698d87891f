# A held record was refused where a forecast's spacing grows

`values2/02`

**Found by** an independent tester (a model) of the fixes to values and files.

**How it showed.** With hourly and then three-hourly records, the put at 05:00 of the record of 03:00 was refused.

**Cause.** The fix of `clients/13` let a record be held only for the longest spacing so far.

**Fix.** A record may be held for less than four times that spacing, if the spacing is under five days. At the time of
the put, a wider spacing cannot be told from the end of the file, so this is a compromise: it covers 1, 3, 6 and 12
hours in turn, and missing records. The test of `clients/13` pinned the refusal of a put that is right in this case. It
now pins the new hour, 06:00 in place of 04:00.

**Cost.** A model that runs past the end of its file is refused two records later. A spacing that grows more than
fourfold at once is still refused.

**Test.** tests/bindings/test_forecasts_and_means.py.
