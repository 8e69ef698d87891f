# A close in `finally` and a pipe hid a crash, and its steps were dropped

`jobs21/03`

**Found by** an independent tester (a model) of supervised jobs and Slurm. The dropped steps came from the fix of
`calls/02`.

**How it showed.** `python reader.py | tee log` died of an exception. The job gave 0, with 5 of 24 reads.

**Cause.** Any close counted as a finish, and the pipe's status confirmed the detach.

**Fix.** A Python rank that dies of an exception, or closes during a failing `sys.exit`, leaves a note for its
supervisor (`client/calls/uncaught.py`). And if a command has `|` or `;`, no close during an exception detaches.

**Cost.** With such a command, a close during a harmless exception does not detach either, as in 0.6.0.

**Test.** `test_a_close_in_finally_and_a_pipe_together_hide_no_crash` and
`test_the_status_of_a_pipe_confirms_no_close_during_an_error`, in `tests/launch/test_closes_and_crashes.py`.

**Still open.** If the program catches the error and only then exits with 1, the job may give 0 with reads missing
(`tests/known_issues/test_hidden_statuses.py`). The steps are kept, unless the rank has `detach_on_close` and the pipe
is inside a script. Two fixes were rejected unbuilt. Taking every close during an exception for a crash fails programs
that stop by one. `pipefail` is not in every shell, and fails `| grep` and `| head`.
