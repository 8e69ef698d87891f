# A model that puts at its step's end, and checkpoints more often, fails in its second job

`record22/02`

**Found by** an independent tester (a model) of records under faults, and of the fixes to closing puts.

**How it shows.** Puts every 6 if `due`, checkpoints every 3, a `"hold"` reader, and `--for 12s`. The put at 12 is not
due, and the second job fails for the lack of it. 0.6.0 has this too.

**Cause.** `ClosingPut.due_before` excludes an output that is put more seldom than checkpoints are taken, even if its
put falls exactly on the end. It is a remnant of `cuts21/06`.

**Fix.** A put that falls exactly on the end is due until the rank's last checkpoint, whatever its period. A seldom put
for a later time is still not due, since its values would be a guess. Nor is one without `--for` (`cuts31/02`).

**Cost.** None. After a rewind such a model still needs `ahead = true`, as the error says.

**Test.** `test_a_put_at_the_jobs_end_is_due_though_checkpoints_are_more_frequent` in `tests/runs/test_closing_puts.py`.
