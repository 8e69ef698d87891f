# A damaged disk replaced the sound one of a broker that started late

`storage/04`

**Found by** an independent tester (a model) of storage.

**How it showed.** After `down`, one bit flipped on one disk, and the other holder started 8 s late. The shard went on
from the damaged disk, and the late broker erased its copy.

**Cause.** `Placer._sources` accepted any disk that was as new as the stop, before asking whether the other holder was back.

**Fix.** A damaged copy is the source only when no complete holder's disk is away. That covers a rollback too. A damaged
source now mends itself before it counts as a copy, and loses its mark once the transfer was whole. A lender whose
connection breaks is asked again. See [the audit](../giving-up-a-copy.md).

**Cost.** With one disk damaged and the other lost, the shard waits for `drain --lost`.

**Test.** `tests/simulator/test_last_sound_copy.py`: the late disk, and the lender.
