# A late coordinator disowned a copy that `down` had counted

**Found by** the simulator: seed 9104282, with `--harsh --together`. 0.5.0 has the same code.

**How it showed.** `down` succeeded, and one disk was then lost. The next job called the shard lost, with nothing to go
back to, though the other disk had every saved step.

**Cause.** The run was stopped while its ranks worked, so one holder's log had two entries that nobody had been told of.
The coordinator recorded the shorter log as the shard's end, and left. The other holder heard of that late, was elected,
and recorded the end again. It saw only itself, and so raised the end above the first holder's disk.

**Fix.** A recorded end is never raised. Only an epoch that becomes active clears it.

**Why the model missed it.** In `protocol/down.m` the end was recorded only once.

**Tests.** `tests/simulator/test_late_shutdown.py`, and `close_again` in `protocol/cases.py`.
