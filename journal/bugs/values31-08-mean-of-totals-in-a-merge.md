# A mean of totals passes as a merge's later variable

`values31/08`, open.

**Found by** an independent tester (a model) of the fixes to values.

**How it showed.** 16 mm was put for 496.

**Cause.** `cdo merge` keeps only its first file's history, and does not say how many variables that file had.

**Open.** A true total from the second file has the same labels, bounds and history, so a refusal would stop
right input. Give the stand-in the files unmerged.

**Test.** An expected failure in tests/known_issues/test_blends_and_shares.py.
