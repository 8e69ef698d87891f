# A close in `finally` and a pipe hid a crash, and its steps were dropped

`jobs21/03`

**Found by** an independent tester (a model) of supervised jobs and Slurm. The dropped steps came from the fix of
`calls/02`.

**How it showed.** `python reader.py | tee log` died of an exception. The job gave 0, with 5 of 24 reads.

**Cause.** Any close counted as a finish, and the pipe's status confirmed the detach.

**Fix.** A rank leaves its supervisor a note of the exception that it died of, of a close during an exception, and of
its own exit status (`client/calls/exit_note.py`). The first fix lacked the status, which Python's `atexit` does not
reveal, so a program that caught the error and then exited with 1 still passed. glibc's `on_exit` gives it, for C and
Fortran too. `launch/supervision/hidden_exits.py` has [the rule](../running-finished-or-missing.md#a-ranks-own-status).

**Cost.** A model that gives another status than 0 for success, with steps left or in a run with no end, needs `|| true`.

**Test.** `test_a_close_in_finally_and_a_pipe_together_hide_no_crash` and
`test_the_status_of_a_pipe_confirms_no_close_during_an_error`, in `tests/launch/test_closes_and_crashes.py`.

`tests/launch/test_hidden_exits.py` and `tests/bindings/test_hidden_status.py` have the statuses.

**Rejected unbuilt.** Taking every close during an exception for a crash fails programs that stop by one. `pipefail` is
not in Debian 12's `/bin/sh`, misses scripts, and fails `| grep` and `| head`.
