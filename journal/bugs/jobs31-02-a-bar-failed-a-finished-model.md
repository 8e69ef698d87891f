# A bar in its command failed a model that had finished

`jobs31/02`

**Found by** an independent tester (a model) of the fixes to jobs.

**How it showed.** `(model || true) | tee`, `| grep -q` and a quoted bar failed jobs that 0.6.0 passed. It came from the
second fix of `jobs21/03`.

**Cause.** Behind any bar, any failing status was a crash, even after the last step and a close.

**Fix.** A status counts only with work left. Quoted bars are no pipes, and a worker of `multiprocessing` leaves no
word. The notes also moved to `DIR/exits`, since their folder broke `cat logs/*`.

**Cost.** A pipe again hides a failure after a rank's last step and close, as it does in any shell.

**Test.** `test_no_bar_fails_a_rank_that_has_made_every_step_and_closed`, in `tests/launch/test_hidden_exits.py`.
