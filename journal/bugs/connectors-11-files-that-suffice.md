# Files that sufficed were refused

`connectors/11`

**Found by** an independent tester (a model), in 0.4.0.

**How it showed.** Four daily records were too few for four days, if another model put hourly.

**Cause.** The last put was worked out from the shortest period in the run.

**Fix.** Each series is checked against its own output's period.

**Cost.** None to speak of.

**Test.** tests/bindings/test_forcing_dates.py.
