# outside/04: one call without the token froze a broker

**Found by** an independent tester (a model) of the guards, in 0.6.0.

**How it showed.** Another user sent a socket with SO_LINGER over the abstract Unix socket. The broker's loop blocked in
its last `close`, and the run failed.

**Cause.** Descriptors were received before the greeting was checked, and only the dialling side asked who its peer was.

**Fix.** `wire/sockets.py` gives no Unix connection with another user, in either direction. Nothing is read from it.
Closing it unread closes the queued descriptors, which blocks just the same, so that is done on a thread of its own, as
is closing the listener. The two probes for a live broker use the same dial, so another user's listener no longer passes
for one.

**What failed.** A socket in a private folder would need no such close, but it would be left behind by each killed
broker, and be out of a container's sight. The tester's script still reported a fault after the fix, with the run
finished and status 0: the broker now closes first, so the script's own `close` lingered, and it counted reads only
after the run's end. With that close on a thread, it fails on 0.6.0 and holds here. [A second
reading](../second-readings.md) has that change.

**Cost.** One `getsockopt` for each local connection, and a short-lived thread for each stranger's.

**Test.** `tests/runs/test_other_users.py::test_a_descriptor_whose_close_blocks_holds_up_no_broker`. It stops the broker
meanwhile, so that the last close is surely the broker's.
