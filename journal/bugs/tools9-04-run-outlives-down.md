# `gridlink run` outlived `down`, and then stopped the next job

`tools9/04`

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** `down` came while the ranks made no call. They and `run` stayed. When one woke, `run` did `down` on the next job.

**Cause.** The supervisor looked for a stop only when a task ended, and could not tell its own job from a later one.

**Fix.** It looks at every turn. A job that begins renames the folder's `stopped` to `resumed`, so an earlier supervisor can tell, however long it
was paused. After a stop it tells the run nothing, and it does `down` only on its own job. If a rank had not closed, the tasks are ended after
`timeouts.lost`, or as soon as the next job begins. Commands that go on after their close may take any time, as before.

**The wait.** To end them at once would cut short a model that has caught `RunStopped` and writes its files. The tester's script allows 30 s, and
the default `lost` is 60 s, so that half of it holds only with a shorter `lost`.

**With `--share`.** A machine has no last status, so it could not tell a rank that hangs from one that has closed and is writing its results. The
request to stop now says whether some rank had not closed, and every machine hears that. If `down` got no status, they wait, and so does `run`.

**Cost.** A model that takes longer than `timeouts.lost` to exit after `RunStopped` gets SIGTERM. It did before too, once any other task had exited.

**Test.** `tests/launch/test_down_beside_a_supervisor.py`.
