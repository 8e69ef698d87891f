# Missing files passed for a new frequency

`known/21`

**Found by** a review of the known issues (K21).

**How it showed.** With the daily files of days 7, 9 and 11 missing, the stand-in interpolated across them.

**Cause.** Three long steps in a row at an end of the series were taken for a change of frequency.

**Fix.** They are only if one of them lies inside a file. Left: the same records merged into one file cannot be told
from a real change of frequency, which an existing test requires to be read.

**Cost.** A series with a file for each record that does change frequency needs `--max-gap`.

**Test.** tests/bindings/test_forcing_dates.py.
