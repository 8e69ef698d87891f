# `detach()` failed if the rank's holders were gone

`cuts51/04`

**Found by** an independent tester (a model) of the fixes to cuts and detaches. The fix of `simulator-41400142` had caused it.

**How it showed.** Both holders of a reader were killed or frozen. It caught `PeerLost` and detached. That raised `NotSaved`, and its producer's put got `PeerLost`.

**Cause.** `detach` waited for the holders to learn its last read, before it asked the coordinator.

**Fix.** It waits a quarter of `timeouts.lost` for them, and then asks anyway. `protocol/between.m` gained that step first.

**Not chosen.** To go on after `NotSaved`. That takes all of `timeouts.lost`, by when a waiting producer has given the reader up.

**Cost.** If the holders did not answer, the next life's `next_time` may be one read early, as after any crash. With dead holders the detach is still later than in 0.6.0, by that quarter,
so a producer that has already waited for three quarters may get `PeerLost`.

**Test.** `test_a_rank_frees_its_producer_though_its_own_holders_are_dead` in tests/runs/test_next_time_after_a_detach.py, which I saw fail without the fix.
