# Noticing another version of a step that a power cut took

| Option | Verdict |
| --- | --- |
| `durability = "disk"` by default | It would do. But every put would wait for two disks and write its piece twice, and `memory` would still mix in silence |
| Rewind every run after a power cut | No. Models may have thrown away the restart files of the common cut, and most restart exactly |
| Refuse every replay that cannot be compared | No. No run would go on by itself |
| Sync only the first put after each checkpoint | No. That put is the restored state, and a model drifts later |
| A consumer's checkpoint syncs its producers' shards | No. It leaves out consumers without checkpoints |
| Digests as records of the shard's own log | No. A log needs snapshots, whose floors would stop a run without checkpoints from starting at 0 |
| A put waits for its digest to be on disk, however long | No. A slow or full disk would then stop a run whose copies are in memory |
| A file of digests on each holder, which no put waits for | Built first. It was one write behind, so a step put just before the cut passed with other values |
| Near hides a piece until its digest is on disk | No. Packets go from the rank, and near cannot hold them |
| **That file, and far answers a put only once it has the digest, or after a second** | Built, in `broker/storage/digest_log.py`. To the protocol it is only a slower network |

The new bytes are saved, since the old ones are gone, and the put raises. It raises again in each life until the model goes on
past those steps, or the run is rewound.

The wait costs a put one or two synced writes. With one small rank on each side, on a busy machine, the median put went from
0.6 ms to 1.8 ms (1,000 puts, one run each).

What remains takes a second fault beside the power cut: far's disk is full, stuck or lost, or the shard has just moved. Near's own file
then still has all but its last write. A model that drifts is still caught at an earlier step, unless all its steps since the
checkpoint are among those. `replay = "rewind"` and `durability = "disk"` have no such gap.

The file is written anew after 128 KiB of appends. At 1 MiB, its rise and fall on two holders now and then failed the
test that a long run's disk stays flat.
