# A broker's long turn passes for its death

`K35`

**Found by** earlier testers (models), as what [`core9/04`](core9-04-hung-file-server-freezes-the-brokers.md) and
[`scale/02`](scale-02-set-up-passes-for-dead.md) left.

**How it showed.** A file server that hung as a shard began, or a very long turn, made a live broker pass for dead.

**Cause.** The broker read digests and replayed logs on its event loop. It also encodes a whole shard in one turn.

**Fix.** A beginning shard's digests and log are now read on a thread. **The rest is open:** a turn of over a quarter of `lost`, which takes
about two million pieces by default, still moves the shard. No fix of that was tried: the state would have to stand still while a thread
encodes it.

**Cost.** A change of thread when a shard begins from its disk.

**Test.** `tests/simulator/test_headway.py` for the fixed part, and `tests/known_issues/test_long_turns_of_brokers.py` for the rest.
