# PeerLost came before timeouts.lost

`known/32`

**Found by** an earlier release's tests, as a known issue.

**How it showed.** A get raised `PeerLost` a little over 5 s into a pause of its brokers, with `lost = 6`.

**Cause.** Every tick counted as unserved until a broker said that the call was in hand, which took a second.

**Fix.** A broker says so after 0.2 s, and the rank does not count the two ticks that this may take.

**Cost.** One notice for a wait of 0.2 to 1 s. Errors for silent brokers come 0.5 s later.

**Test.** `tests/simulator/test_short_pauses.py`.
