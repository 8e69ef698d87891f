# A climatology from CDO arrived half a year out of season

`reports/01`

**Found by** an independent tester (a model), in 0.4.0.

**How it showed.** The output of `cdo ymonmean` for 1981-2010 gave July's value in January.

**Cause.** Bounds were folded into one year only under CF's `climatology` attribute. CDO writes ordinary bounds, so each
mean stood at the middle of 29 years.

**Fix.** forcing/climatology.py folds any bounds that outlast the cycle. Bounds that span whole years leave the stamp to
date the record. With no cycle, records that all begin within a year, last longer, and are not dated at their middles
are refused. The first version made that check for each file, and so missed a file for each month; it now looks at the
series.

**Cost.** A few trailing running means of over a year are refused, since they look the same.

**Test.** tests/bindings/test_forcing_dates.py.
