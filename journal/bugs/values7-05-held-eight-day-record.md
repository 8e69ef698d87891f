# A held record of an 8-day product was refused each January

`values7/05`

**Found by** an independent tester (a model) of the fixes to values.

**How it showed.** A model put the record in force of a product dated days 1, 9, ... 361 of each year. It was refused on
7 January. 0.4.0 took it.

**Cause.** The rule of one spacing (`values2/02`) went by the last alone, which here is the year's remainder of 5 days.

**Fix.** A record may be held for the longer of the last two spacings. If they add up to the one before, as round an extra
record, it may be held for that.

**What failed.** The longest of the last three let the stale puts of `values5/06`'s test pass again.

**Cost.** If a file ends just after one short or split interval, its last record is taken for the earlier spacing.

**Test.** `test_an_interval_that_was_cut_short_is_no_new_spacing`. No earlier test was changed.

**A first fix**, made at the same time by another developer, spared only the step into a new year, and so still refused a file with an
extra record. Its test stays: `test_a_years_short_last_record_does_not_shorten_the_next`.

**Left.** A rank that joins during the short interval has seen no other spacing, and is still refused, with the advice of `.drop_vars`.
