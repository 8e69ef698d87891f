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

**A third fix.** Long steps from the first record are now judged like those at the end, and a forecast's spacings are believed only
of a forecast: a file that says so, or a series that goes from one hour to three. So every second record can be missing nowhere else.
It costs `--max-gap 2d` for NSIDC's sea ice across 1987, whose days really are missing, and `--max-gap 6h` for a forecast that goes from
three hours to six and has lost its labels. The case "a new frequency" of `test_uneven_steps_are_not_gaps` was this very bug, and is now weekly and then daily.
Test: `test_every_second_record_is_made_up_only_on_request`.

**What is left.** Gaps that mimic a forecast, and those of four or more records in five. Both are, time for time, ordinary files. Refusing all
changes of frequency was the first fix's effect on single files, and was reported as `values2/08`.

**The rule that stands.** Without bounds, every step that is longer than the shortest needs `--max-gap`; months count as alike. The one exception is a forecast
that says so, with one start or a growing lead: analyses from GRIB carry the same labels. Means that `--stamped` dates used to stretch over evenly missing records, and now
follow the same rule. It costs the option for a real change of frequency, and for a first half step. Tests: tests/bindings/test_doubtful_input.py.
