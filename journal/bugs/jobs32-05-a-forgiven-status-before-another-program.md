# A forgiven status fails the job if another program follows (open)

`jobs32/05`

**Found by** an independent tester (a model) of the fixes to jobs.

**How it shows.** In a run with no end, a producer closes and gives 99 for success. With
`python ocean.py || test $? = 99 && echo done`, the job gives 1. 0.6.0 gave 0.

**Cause.** `forgives` in `config/command_status.py` counts such a clause only at the command's end, or before a pipe.
With no end, a producer always has steps left.

**Test.** `test_a_status_stays_forgiven_if_another_program_follows`, in
`tests/known_issues/test_commands_and_backups.py`.
