# A daily climatology was refused, with advice that failed

`values3/08`

**Found by** an independent tester (a model) of the fixes to values and files.

**How it showed.** `cdo ydaymean` of 2001 to 2010 had "a gap of 8052h".

**Cause.** CDO dates each day in the last year that has it, so 29 February lay two years before the rest.

**Fix.** With `--cycle 1y`, if all other records of a series fit into a year, they are moved to the year of 29 February.
A first try did this only for folded bounds, but CDO writes none here. A second did it for each file alone, and refused
the output of `cdo splitmon`.

**Cost.** None to speak of.

**Test.** `test_29_february_may_be_dated_in_an_earlier_year`.
