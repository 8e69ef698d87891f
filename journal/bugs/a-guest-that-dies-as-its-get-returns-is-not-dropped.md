# A guest that died as its get returned was not dropped

`reads31/dead-guest`

**Found by** `python -m tests.simulator --first 31200004 --seeds 1 --harsh --varied`. It has not been tried with real processes.

**How it showed.** A guest with `max_behind = 1` and direct delivery was killed just as a get returned. Its producer's next put was held, and after `lost`
raised `PeerLost`, which said that a healthy rank "cannot be reached through its brokers". The guest was not dropped, so the put failed again each time.

**Cause.** Once all is reported, near stops looking at a rank's words, and relies on the rank to send `Noted`. The rank's death took that message
with it. So flow control never heard of the last read, while the survey, which looks at the words, said that the rank held nobody.
Any reader could meet this, and not only a guest.

**Fix.** Near looks at the words again when a rank's connection ends (`ReadServer.left`).

**Wrong guesses.** `CursorReporter.unread` and `WaitForGraph._blockers` were suspected, and both were right.

**Cost.** None.

**Test.** `tests/simulator/test_guests_that_die_after_a_get.py`, seen to fail without the fix. The seed passes too.
