# Three ways to forgive a status no longer did

`jobs41/06`, caused by the fixes of `tools40/04` and `jobs32/05`.

**Found by** an independent tester (a model) of the fixes to jobs.

**How it showed.** Good jobs with no end failed, if the status was kept in a variable, compared by `-lt` or `-ge`, or forgiven after `fi`.

**Cause.** The reading of a command knew none of these.

**Fix.** It does. It is still no shell's parser, and where it is in doubt the job fails with the status named.

**Cost.** None.

**Test.** `test_a_clause_forgives_the_statuses_that_it_names`, in `tests/launch/test_hidden_exits.py`. Those three cases were seen to fail without the fix.
