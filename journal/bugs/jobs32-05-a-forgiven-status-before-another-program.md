# A forgiven status failed the job if another program followed

`jobs32/05`

**Found by** an independent tester (a model) of the fixes to jobs.

**How it showed.** In a run with no end, a producer closes and gives 99 for success. With
`python ocean.py || test $? = 99 && echo done`, the job gives 1. 0.6.0 gave 0.

**Cause.** `forgives` in `config/command_status.py` counts such a clause only at the command's end, or before a pipe.
With no end, a producer always has steps left.

**Fix.** A clause that compares `$?` with a number forgives that status wherever it stands, unless it is a crash's (`jobs41/03`). It no longer forgives others, which
`(./m || [ $? = 99 ]) | tee log` had let pass. A bare `|| true` still counts only at the end: before another program, the words do not say
which of the two is the model (`jobs32/02`).

**Cost.** None.

**Test.** `test_a_status_stays_forgiven_if_another_program_follows`, which was seen to fail without the fix, and
`test_a_clause_forgives_the_statuses_that_it_names`, in `tests/launch/test_hidden_exits.py`.
