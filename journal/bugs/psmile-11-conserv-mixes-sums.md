# `CONSERV` added up two different fields

`psmile/11`

**Found by** an independent tester (a model) of the OASIS library.

**How it showed.** Ranks that made their gets in different orders got -35 and 145 for 10 and 100.

**Cause.** All entries of a partition share a communicator, and nothing said whose sums these were.

**Fix.** Before any collective step the root hears which call each rank is in, and refuses a mismatch. A communicator
for each entry would have hung in MPI instead.

**Cost.** One small gather for each put or get with `CONSERV`, a check or a file; not timed. OASIS runs such gets, and
we refuse them.

**Test.** `test_ranks_that_would_add_up_two_different_fields_are_refused`, in `tests/oasis/test_habits_of_models.py`.
