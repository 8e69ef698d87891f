# Means that were dated anew came early if each had its file

`values41/06`

**Found by** an independent tester (a model) of the fixes to directions, merged shares and CDO's history.

**How it showed.** After `cdo splityearmon`, 1 February got 244 for 231, with no word.

**Cause.** The records' spacing was taken from one file.

**Fix.** A file with one record takes it from all the variable's files.

**Cost.** If its history shows a statistic, each such file is opened once more.

**Test.** `test_means_dated_anew_are_asked_about_if_each_has_its_file`, in tests/bindings/test_totals_and_means.py. Seen to
fail without the fix.
