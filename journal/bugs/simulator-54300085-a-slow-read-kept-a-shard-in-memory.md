# A slow read kept a departed shard in a broker's memory

**Found by** the simulator (seed 54300085, `--harsh --leaving`).

**How it showed.** A shard moved off a broker with a slow disk. At rest, that broker still had the shard's blobs in memory. A real one
would have kept them until Python next collected its oldest garbage.

**Cause.** A broker collects garbage once after an epoch ends. A read that checked blobs for a copy was still waiting for the disk then, and
its callback kept the epoch alive.

**Fix.** If such a read was under way, the broker collects again once there is none.

**Cost.** One more collection, in that case alone.

**Test.** The seed, in tests/simulator/test_leaving.py. I saw it fail without the fix.
