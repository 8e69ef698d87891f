# Means of 30 days were moved onto months

`clients1/02`

**Found by** an independent tester (a model) of the clients.

**How it showed.** By the second year each record began ten days late.

**Cause.** Any step of 28 to 31 days was taken for calendar months.

**Fix.** The stamps must each lie within an eighth of a month of their place, and not drift by equal whole days.

**Cost.** None to speak of.

**Test.** tests/bindings/test_forcing_dates.py.
