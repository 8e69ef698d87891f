# A climatology of one year was half a month late

`values3/05`, `values4/01`

**Found by** two independent testers (models) of the fixes to values and files.

**How it showed.** `cdo ymonmean` of one year of daily snapshots stood at the last day of each month.

**Cause.** CDO keeps its input's `cell_methods`. Records were taken for means only if folding had changed their bounds.

**Fix** (narrowed for `values5/02`). They are also means if the history names one of CDO's climatologies, or if each is dated at the end of bounds
that do not reach the next record's. Snapshots that share the bounds of their file's means have no such gaps.

**Cost.** None to speak of.

**Test.** `test_the_months_of_one_year_stand_at_their_middles`.
