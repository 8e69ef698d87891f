# A climatology of two years or two days was half a cycle off

`values3/01`, `values3/06`

**Found by** an independent tester (a model) of the fixes to values and files.

**How it showed.** With `cdo ymonmean` of two years, January got July's value. With a leap year among them the file was
refused. `cdo dhourmean` of two days gave noon the value of midnight.

**Cause.** CDO's bounds run from the first stamp to the last, here exactly one cycle. Only longer ones were folded.

**Fix.** Bounds of one cycle are folded too, if the record is dated at one of their ends. A running mean is dated inside
its bounds. Without `--cycle` such a file is refused, like those of more years.

**Cost.** Running means of a year or a day that are dated at their ends, and all begin within one, must be dated at their middles.

**Test.** tests/bindings/test_short_climatologies.py.
