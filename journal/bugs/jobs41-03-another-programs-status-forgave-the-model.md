# Another program's `|| [ $? -eq 1 ]` forgave the model

`jobs41/03`, caused by the fix of `jobs32/05`.

**Found by** an independent tester (a model) of the fixes to jobs.

**How it showed.** With `grep x y || [ $? -eq 1 ]; python ocean.py | tee log`, the model crashed and the job gave 0.

**Cause.** A named status was forgiven wherever its clause stood.

**Fix.** The statuses of a crash (1, 2, and 126 or more) are forgiven only by a clause that covers the whole command.

**Cost.** None.

**Test.** `test_a_clause_forgives_the_statuses_that_it_names`, in `tests/launch/test_hidden_exits.py`. It was seen to fail without the fix.
