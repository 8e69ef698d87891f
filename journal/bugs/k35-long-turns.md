# A broker's long turn passes for its death

`K35`

**Found by** earlier testers (models), as what [`core9/04`](core9-04-hung-file-server-freezes-the-brokers.md) and
[`scale/02`](scale-02-set-up-passes-for-dead.md) left.

**How it showed.** A file server that hung as a shard began, or a very long turn, made a live broker pass for dead.

**Cause.** The broker read digests and replayed logs on its event loop. It also encodes a whole shard in one turn.

**Fix.** A beginning shard's digests and log are now read on a thread. 

The encoding calls back into Python for each piece. At every 1,024th, and at most five times a second, the broker now sends a sign of life
from there: to the coordinator, to its partners, and to the other seeds if it leads. An encoding that hangs sends none.

| Other ways, not built | Why not |
| --- | --- |
| No limit on the foreseen patience | A dead machine with eight million pieces would be missed only after `lost`, when calls have failed |
| Encode on a thread | The state would have to stand still |
| Heartbeats from a thread | A broker whose logic hangs would never be replaced |

**What is left.** Other walks over the pieces give no signs, and rely on the patience of up to a quarter of `lost`. So do a survey of thousands
of inputs, and Python's collector. Calls still wait while a shard is encoded.

**Cost.** A change of thread when a shard begins from its disk. One comparison for each piece that is encoded.

**Test.** `tests/simulator/test_headway.py` for the file server, and `tests/runs/test_busy_brokers.py` for the encoding. Its pieces are made up, and slow on purpose.
`tests/known_issues/test_long_turns_of_brokers.py` shows what is left.
