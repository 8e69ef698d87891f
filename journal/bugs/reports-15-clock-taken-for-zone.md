# A clock with no colon was taken for a time zone

`reports/15`

**Found by** an independent tester (a model), in 0.4.0.

**How it showed.** Records in `hours since 2031-01-01 0600` came 12 h early.

**Cause.** A zone with no sign could follow a date with no clock.

**Fix.** Four or six digits there are a clock, as the UDUNITS library was seen to read them. A zone with no sign must
follow a clock, and none may pass 14 h.

**Cost.** None to speak of.

**Test.** tests/bindings/test_forcing_dates.py.
