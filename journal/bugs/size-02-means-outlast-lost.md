# Time means made a failover outlast `lost`

`size/02`

**Found by** an independent tester (a model) of full-size and long runs.

**How it showed.** One broker's crash, or a drain, held puts of 1.1 s for over 60 s, and the job failed.

**Cause.** Every total of the last 32 puts was copied before the epoch began, in case the earlier holder had not folded it. Nobody heard
that the copy advanced.

**Fix.** Each holder tells the other which totals it has made (`Folded`), and only the rest are copied first. `protocol/backlog.m` checks
that. [Work that advances](../waits-that-advance.md) no longer counts against `lost`.

**Cost.** One small message each way between the holders when windows end, five a second at most.

**Test.** `tests/simulator/test_lenders_and_totals.py` and `tests/simulator/test_headway.py`.

**What failed.** With the totals deferred, the longest put took 13 s, but the job still had not ended 130 s after the crash. The copy rested
for half the time, to leave room for puts that would never come. It no longer rests once the shard's ranks have closed.

**Left.** Unfolded pieces, and the part-filled totals of kept cuts, still go first. Puts wait for them without an error.
