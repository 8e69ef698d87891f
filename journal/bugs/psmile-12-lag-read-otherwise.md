# Some ways of typing `LAG` meant the opposite here

`psmile/12`

**Found by** an independent tester (a model) of the OASIS library.

**How it showed.** `LAG = 3600` is no lag to OASIS, and `# LAG=3600` is one.

**Cause.** We read the line as a person would.

**Fix.** The line is also read as OASIS reads it, and refused if the two lags differ. So is a `BLAS` number that OASIS
would cut short at 15 characters.

**Cost.** Such a line must be retyped.

**Test.** `test_a_lag_that_oasis_reads_otherwise_is_refused`, `test_a_number_that_oasis_would_cut_short_is_refused`, in
`tests/oasis/test_habits_of_models.py`.
