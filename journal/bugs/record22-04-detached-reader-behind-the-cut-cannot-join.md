# A detached reader that is behind the cut could never join again

`record22/04`

**Found by** an independent tester (a model) of records under faults, and of the fixes to closing puts.

**How it shows.** Under `"together"`, two ranks of a reader have detached, and are at checkpoints 8 and 12. A model
crashes, and the run goes back to 16. The faster rank's join raises `ReplayMismatch` until the restarts are used up.
`gridlink rewind` and a new job do not help. 0.6.0 has this too.

**Cause.** Cuts do not wait for a detached reader, so its `restart_time` is before the cut. `rewind` lowers a rank's
checkpoint only to the cut, while the join asks whether the rank is past `restart_time`.

A reader of one rank failed likewise, if it had read past its checkpoint.

**Fix.** A detached reader's join is held to the run's last cut, as the supervisor's question before a job already was.
It puts nothing, so it has no replay that could differ.

**Cost.** None.

**Test.** `tests/runs/test_detached_readers_behind_the_cut.py`.

**What failed.** Holding every join to the last cut was dropped on paper. A cut may be completed between a model's claim
and its join, and the model would then put its steps again from the earlier one.
