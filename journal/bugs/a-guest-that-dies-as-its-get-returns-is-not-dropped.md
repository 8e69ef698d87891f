# A guest that dies as its get returns is not dropped (open)

`reads31/dead-guest`

**Found by** `python -m tests.simulator --first 31200004 --seeds 1 --harsh --varied`. It has not been tried with real processes.

**How it showed.** A guest with `max_behind = 1` and direct delivery is killed just as a get returns. Its producer's next put is held, and after `lost`
raises `PeerLost`, which says that a healthy rank "cannot be reached through its brokers". The guest is not dropped, so the put fails again each time.
A rank that the producer holds in turn gets no answer. The referee is right: this breaks promises 5 and 7, and needs no other fault.

**Cause.** Credit and diagnosis disagree about the guest's last read. In the seed, flow control still has the guest holding the put at 7, while
the guest's report says that it has read 6, and so holds nothing. `WaitForGraph._blockers` believes the report and discards the claim.
The wait is then unexplained, so the brokers are blamed instead of the guest.

Why flow control never takes in that last read has not been traced. Look first at `CursorReporter.unread`, which leaves out a get that has yet to return.

**Fix.** None has been tried.

**Test.** `tests/known_issues/test_guests_that_die_after_a_get.py`, expected to fail. It passes if the guest dies 0.5 s later.
