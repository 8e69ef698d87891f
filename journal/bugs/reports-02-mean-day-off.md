# A mean daily cycle arrived twelve hours off

`reports/02`

**Found by** an independent tester (a model), in 0.4.0.

**How it showed.** A CF climatology of April's hours gave noon's sunshine at midnight.

**Cause.** Bounds were folded into a year, but never into a day.

**Fix.** They are folded into the cycle's period, or into a day if the file says `over days` and each spans a part of a
day. Means `over days` of whole days, such as a month's mean maximum, stay as they are.

**Cost.** A file with a mean day for each of twelve months is refused for its gaps.

**Test.** tests/bindings/test_forcing_dates.py.
