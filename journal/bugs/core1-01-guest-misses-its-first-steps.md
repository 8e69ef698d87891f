# A guest missed steps that were put after it had attached

`core1/01`, `connectors/16`

**Found by** an independent tester (a model) of the core.

**How it showed.** The producer's broker stood still for a quarter of a second. A guest attached meanwhile, the producer
then put three steps, and the guest's `next_time` was past them all. Also, a guest's rank with no sources began at time
0, however old the run.

**Cause.** `attach` waited only for the guest's own shard. Puts overtake the log, so the producer's holders began to
keep steps for the guest only when both had heard of it. A rank with no sources has no producer to ask where it begins.

**Fix.** Each near holder reports the guests that it has wired, and `attach` ends by asking the coordinator whether
every shard that may put for it has (`cluster/guest_starts.py`). The answer gives the earliest read that any producer
rank then kept, and no rank of the guest begins before that. Both are recorded, so a guest that takes another's place
waits for nobody. Rule 5 of the protocol and `put.m` have it, and the simulator's referee checks it in every seed.

**Cost.** `attach` takes one more round trip to the coordinator, and each shard sends one message when a guest comes or
goes. While a producer's shard cannot be served, `attach` waits, and then raises `PeerLost` with the shard's name.

**Test.** `tests/runs/test_where_a_guest_begins.py`, and the variant `attach_at_once` of the model.

**What failed.** The model's first invariant took the first unbegun put from the holders' states, which a crash clears,
and so failed on the sound protocol. Beginning all ranks at the latest producer rank's step was rejected: a rank that
nobody needs may be far ahead, and the guest would miss steps.
