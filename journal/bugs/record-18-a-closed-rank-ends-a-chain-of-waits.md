# A wait for a closed rank had no end

`record/18`, `core1/08`

**Found by** the independent testers (models) of the record of clients' calls, and of the core.

**How it showed.** The run hung with no error, if one rank of a component with checkpoints closed early, or if a refused
model closed.

**Cause.** A closed rank was a root cause with no deadline. And a refused registration did not count as a failed plan.

**Fix.** A closed rank that blocks a checkpoint of ranks that go on gives `PeerLost` after `lost`. The checkpoint is not
counted as taken, since that rank could not restart from it. A refused consumer's error is passed to its producers'
puts.

**Cost.** None.

**Test.** `tests/runs/test_waits_on_fresh_evidence.py`, the tests of a closed rank and of a refused consumer.
