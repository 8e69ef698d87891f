# A model that puts at each step's end failed in its second job

`cuts21/06`

**Found by** an independent tester (a model) of the fixes to cuts and rewinds.

**How it showed.** Its reader was `"hold"`, so the put at the job's end was no longer due, and the next job skipped it.
No release had this.

**Cause.** `due` did not tell a put in the model's loop from a closing one.

**Fix.** That put is due until the rank's last checkpoint. After a rewind the model still needs `ahead = true`, which
the error now always names.

**Cost.** None.

**Test.** `test_every_read_of_a_chain_has_the_values_of_its_own_time`, in `tests/runs/test_closing_puts.py`.

This fix first broke every put of a replayed model, whose link lacked the new state. Two tests of
`tests/bindings/test_replay.py` showed that, and pass again.
