# Months and days mixed two meanings of a field, or lost fields that had not changed

`parts9/02`, `parts9/03`, `parts9/08`, `parts9/09`

**Found by** an independent tester (a model) of the ready-made components.

**How it showed.** A month added up means and totals of a field that an edit had added, or of a merge; and turned and unturned components, when an input's
`vectors` was removed. One field's gain took the month, and half-written days, of every other total and vector.

**Cause.** One hash stood for all the fields. It left out added fields and the input's own vectors, and could not say which field had changed.
Whether anything was regridded was asked only of a merge's first part.

**Fix.** The name now stands for a file that says what each field of each part was, for that very read. Just the fields that differ are struck out.

**Cost.** One small file for each meaning. The names in marks and totals are new. Those of 0.4.0 are still understood.

**A second fix.** 0.4.0's name leaves out the fields that an edit added, so it now vouches only for the others. An added total or vector that is
regridded is missing in the month, and any half-written day, that 0.4.0 began, though it may not have changed.

**Tests.** tests/apps/test_archive_meanings.py, and tests/apps/test_archive_months_of_earlier_releases.py. Half-written days have `test_no_file_has_values_of_both_meanings`.
