# A failover with very many pieces never ended

`storage/05`

**Found by** an independent tester (a model) of the storage.

**How it showed.** With 400,000 small pieces in a shard, one crash made healthy brokers go silent in turn, for good.

**Cause.** The new holder decoded the state and made a reader for each piece in one turn. It asked for 64 MiB at a time,
which was every piece, and the source answered in one turn too. No heartbeat left meanwhile.

**Fix.** A snapshot of over 1 MiB is decoded on a thread. Readers are made, and pieces asked for and sent, 2,048 to a
turn. The source indexes its pieces once, not for each request.

Encoding the state still takes one turn, here as for each snapshot on disk. It cannot move to a thread while the next
epoch may change the state. It took 0.36 s of processor time for 400,000 pieces, and 1.95 s for two million, and a broker
is suspected after a second. So from about a million pieces in one shard it may still pass for dead. The same walk lists a
shard's blobs for the scrubber, spills and repairs. A fix needs a state that can be walked in parts, or heartbeats from outside
the turn; neither was tried.

**Cost.** A round trip for each 2,048 pieces.

**Test.** `tests/simulator/test_many_pieces.py`.

**What failed.** Decoding every snapshot on a thread delays each ordinary failover, and two scripted cases of the
simulator then missed their moment.

**Later.** A long turn [no longer repeats a failover](scale-02-set-up-passes-for-dead.md#any-long-turn) without end.

A broker now also foresees the turn. It asks for two more seconds of patience for each 250,000 pieces that it holds, up to a quarter of `timeouts.lost`.
A machine with such a backlog that falls silent is missed that much later.
