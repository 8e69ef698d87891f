# A replaced file gave other days

`clients1/20`

**Found by** an independent tester (a model) of the clients.

**How it showed.** After a rolling file was renamed over, each day read the value of two days later.

**Cause.** Records were taken by their number at the start.

**Fix.** Each read checks the record's time, and the variable's dimensions and units. A file may still grow, or be
replaced by an equal one. Its longitudes and latitudes are not compared again.

**Cost.** The time coordinate is read with each record.

**Test.** tests/bindings/test_forcing_dates.py.
