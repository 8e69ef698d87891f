# A crash behind a pipe counted as a finish

`jobs/14`

**Found by** an independent tester (a model) of supervised jobs and Slurm.

**How it showed.** With `python reader.py | tee log`, a rank that aborted its link gave the status 0, and 16 of 20
reads.

**Cause.** The supervisor went by the shell's status alone.

**Fix.** The coordinator judges each exit, by [the rule for launched ranks](../running-finished-or-missing.md).
`abort()` without an error, and an exception that ends a program with no `with` block, now reach the brokers too.

**Cost.** A survey for each batch of exits. A rank that stops before `link.run.end` must close its link.

**Test.** `test_a_crash_that_a_pipe_hides_is_restarted`, in `tests/launch/test_what_counts_as_finished.py`.

**A second fix,** for a run with no end, where the brokers cannot tell a killed rank from one that chose to stop. So a rank
writes a note as it joins. Its close removes the note, and its exit adds its status. A note with no status is a crash if
the rank had steps left or is behind a pipe. It costs a file for each such rank, and an unclosed `_exit(0)` passes for a kill unless the
command is only a Python program. See `test_a_hidden_crash_is_restarted_in_a_run_without_an_end`, in
`tests/launch/test_hidden_exits.py`.
