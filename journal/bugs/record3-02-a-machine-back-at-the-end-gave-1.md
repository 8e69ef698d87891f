# A machine that came back as its job finished gave 1

`record3/02`

**Found by** an independent tester (a model) of the record of clients' requests.

**How it showed.** A `--share` machine lost power after its ranks had finished. Its command was given again just as the
others ended with 0.

**Cause.** A stop counted as a finish only on a machine with no ranks.

**Fix.** It also does if the command has started none yet. Under `--for` that gives 75, since it has not heard whether
this job was the last.

**Cost.** None.

**Test.** `test_a_machine_that_comes_back_to_a_finished_job_has_not_failed`, in
`tests/launch/test_down_beside_a_supervisor.py`.
