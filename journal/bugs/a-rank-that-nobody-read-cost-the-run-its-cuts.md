# A rank that nobody read cost the run its cuts

`core9/03`

**Found by** an independent tester (a model) of the core.

**How it showed.** A global forcing drove a regional model, with a lag. The forcing's other rank ran to its end, and
`gridlink rewind` then offered only t=0. 0.4.0 did the same.

**Cause.** Nothing holds back a rank that nobody reads, and it keeps only its last few times that may become cuts. A rewind
demanded the cut of every rank.

**Fix.** A shard reports its gaps by coupling and rank. A gap counts unless the schedules of all the consumer's shards are known,
and none needs that rank. An edit still drops such a cut, since it may come to need the rank.

**Cost.** Where there is a gap, the rewind of a stopped run reads all saved steps once, to get at the schedules.

**Test.** The last two in `tests/runs/test_rewind_others.py`.

**What failed.** The first test passed without the fix: its idle rank ran last, so each cut was complete as it passed.
Keeping the oldest pending cuts was rejected, since it only moves the gap.
