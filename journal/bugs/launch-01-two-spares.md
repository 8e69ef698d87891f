# Two spares replaced both holders of a shard

`launch/01`

**Found by** an independent tester (a model) of the launchers.

**How it showed.** Two machines were cut off for 12 s. Each lost its name to a spare, and their shard was declared lost.

**Cause.** `Membership.vacancy` gave away any silent name, and a new life under a name counts as proof that the old one is over.

**Fix.** `can_replace` gives a name away only when its shards have been copied elsewhere, or when the sound holder has no
machine but the spare to copy to. A broker that wakes after a spare was sent for it gets no more copies. See
[the audit](../giving-up-a-copy.md).

**Cost.** A spare waits for the failover. If both holders really are lost, one must be given up with `drain --lost`.

**Test.** `tests/simulator/test_spares.py`.

The first version left a broker unfit for good if its spare never came, as under Slurm with none left. The promise to the
spare now lapses 10 s after the broker is back, and another spare may have it as soon as it is lost again. That is also
the coordinator's half of `launch/14`.
