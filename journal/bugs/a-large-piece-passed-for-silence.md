# A large piece passed for a silent broker

**Found by** a tester (a model), with a piece of 2.1 GiB.

**How it showed.** Once the piece had travelled for `timeouts.lost`, the put raised `NotSaved`. The producer exited, and its readers got `PeerLost`.

**Cause.** The rank's pings waited behind the piece, on the same connection, so far seemed not to answer.

**Fix.** A connection that takes more of a long message counts as an answer, for up to `timeouts.stalled`. A frozen broker's kernel soon takes no more.

**Cost.** One test of a flag each time that a full socket has room again.

**Test.** The last in `tests/runs/test_slow_is_not_lost.py`.
