# `PeerLost` could come up to a second before `lost`

`peer-lost-early`

**Found by** the simulator (seeds 7302544 and 7402127), once its referee no longer let errors come a second early.

**How it showed.** A shard lost its brokers just after it had started, and gets raised `PeerLost` 0.7 s too soon.

**Cause.** The coordinator looks once a second at which shards are unserved. It missed the half second for which this one
had served, and so counted from the shard's start.

**Fix.** The count begins anew with each epoch that becomes active.

**Cost.** None.

**Test.** `tests/simulator/test_unserved_from_the_fault.py`.

**A wrong guess.** The first seed was put down to the referee, whose allowance was widened to a shard that had only just begun
to serve. The second showed the cause, and that allowance has gone again.
