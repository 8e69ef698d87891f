# A held record of an eight-day product was refused each January

`values7/05`

**Found by** an independent tester (a model) of the fixes to values and files.

**How it showed.** An xarray put of the record in force failed on 7 January. No release had it.

**Cause.** The rule of one spacing (`values2/02`) went by the year's last record, which has only five days.

**Fix.** The step into a new year does not shorten the spacing.

**Left.** A rank that joins during that short record has seen no other spacing, and is still refused, with the advice of `.drop_vars`.

**Test.** `test_a_years_short_last_record_does_not_shorten_the_next`.
