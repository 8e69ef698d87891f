# A wait was judged by ages from earlier epochs

`record/13`, `record/01`, `core1/09`

**Found by** the independent testers (models) of the record of clients' calls, and of the core.

**How it showed.** Two short pauses gave `PeerLost` within seconds, or dropped a guest. A pause of a held producer's
machine gave `PeerStalled`.

**Cause.** A broker that got a shard back reported when the rank had once left it. And only near knows of a held put, so
after a seal the rank looked idle since its last finished one.

**Fix.** A holder that was not one in the last epoch forgets its ended sessions. A seal leaves every rank `lost` to
repeat its call.

**Cost.** A failover can put off `PeerStalled` by `lost`.

**Test.** `tests/simulator/test_fresh_evidence.py`.
