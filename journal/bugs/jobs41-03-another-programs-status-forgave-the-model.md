# Another program's `|| [ $? -eq 1 ]` forgave the model

`jobs41/03`, caused by the fix of `jobs32/05`.

**Found by** an independent tester (a model) of the fixes to jobs.

**How it showed.** With `grep x y || [ $? -eq 1 ]; python ocean.py | tee log`, the model crashed and the job gave 0.

**Cause.** A named status was forgiven wherever its clause stood.

**Fix.** The statuses of a crash (1, 2, and 126 or more) are forgiven only by a clause that covers the whole command.

**Cost.** `ulimit -s 8192; ./m || [ $? -eq 2 ]` needs brackets round both statements, if the model gives 2 with steps left. Another tester counted
that as a regression (`cuts43/05`). Its words have the form of `./m; grep x log || [ $? -eq 1 ]`, so it stays as an upgrade step.

**Test.** `test_a_clause_forgives_the_statuses_that_it_names`, in `tests/launch/test_hidden_exits.py`. It was seen to fail without the fix.
