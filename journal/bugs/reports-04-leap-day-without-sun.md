# A repeated year had no daily cycle on 29 February

`reports/04`

**Found by** an independent tester (a model), in 0.4.0.

**How it showed.** Three-hourly sunshine from a no-leap year was 0 all day.

**Cause.** A day that the file's year lacks had no records, and was bridged.

**Fix.** Such a day repeats the month's last day, if that has several records. This also serves the 31sts for a 360-day
file, and 30 February in a 360-day run. Daily records are interpolated as before.

**Cost.** None to speak of.

**Test.** tests/bindings/test_forcing_dates.py.
