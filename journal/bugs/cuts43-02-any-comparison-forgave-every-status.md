# `|| [ $? -lt 2 ]` forgave the status 3

`cuts43/02`, in the fix of `jobs41/06`.

**Found by** an independent tester (a model) of the mended fixes to cuts and jobs.

**How it showed.** Behind a pipe, a model that exited with 3 at t=30 of 80 gave the job 0.

**Cause.** A comparison other than equality was not worked out, and forgave whatever was no crash's status.

**Fix.** It is worked out, with `-a` and `-o`.

**Cost.** None.

**Test.** `test_a_clause_forgives_the_statuses_that_it_names`, in `tests/launch/test_hidden_exits.py`. Its two cases of this were seen to fail without the fix.
