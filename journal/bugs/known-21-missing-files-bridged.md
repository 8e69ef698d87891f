# Missing files passed for a new frequency

`known/21`

**Found by** a review of the known issues (K21).

**How it showed.** With the daily files of days 7, 9 and 11 missing, the stand-in interpolated across them.

**Cause.** Three long steps in a row at an end of the series were taken for a change of frequency.

**Fix.** They are only if one of them lies inside a file. Left: the same records merged into one file cannot be told
from a real change of frequency, which an existing test requires to be read.

**Cost.** A series with a file for each record that does change frequency needs `--max-gap`.

**Test.** tests/bindings/test_forcing_dates.py.

**A later fix.** Once a series has shown its frequency, a longer one is believed only if it is a forecast's (1, 3, 6, 12
or 24 hours) or over four and a half times as long. So every second day or hour can no longer be missing at the end,
whether in one file or many. Any other slowing needs `--max-gap`. Test: tests/bindings/test_each_record_as_meant.py.

**What is left.** Gaps that give exactly a forecast's spacing, and even gaps from the very first record. Both are, time
for time, ordinary files: GFS's, and NSIDC's sea ice, which was every second day until 1987. Refusing all changes of
frequency was the first fix's effect on single files, and was reported as `values2/08`.
