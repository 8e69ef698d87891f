# A rank that polled never reconnected

`record/07`

**Found by** an independent tester (a model).

**How it showed.** With `timeout=0.1`, gets raised `Timeout` for ever after the brokers were restarted.

**Cause.** Only a tick redials, and each get began its 0.25 s tick anew. The polls kept the progress thread from the
lock.

**Fix.** The next tick, and the count of unserved ticks, belong to the read (`Poll`). So a poll redials, and raises
`PeerLost` once its brokers have been silent for `timeouts.lost`. See [the design](../polls.md).

**Cost.** One notice from the near holder for each repeated poll. A poll counts at most one tick that fell due before
it, so a rank that polls rarely learns of dead brokers later.

**Test.** `tests/runs/test_polling.py`, `test_a_poll_finds_restarted_brokers` and
`test_a_poll_learns_that_its_brokers_are_gone`.
