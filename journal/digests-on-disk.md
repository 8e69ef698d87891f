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
| That file, and far answers a put only once it has the digest, or after a second | Built second. If far's disk was full, stuck or lost, the last steps passed in silence |
| Refuse the replay whenever far's file is in doubt | No. A power cut and one lost disk must not need the operator |
| Tell the coordinator when neither disk answers | No. Under Slurm its records are on the same file system |
| **Far answers once both holders' files have the digest, or after a second once either has** | Built, in `broker/replication/digest_gate.py`, and checked by `protocol/trace.m` |

The new bytes are saved, since the old ones are gone, and the put raises. It raises again in each life until the model goes on
past those steps, or the run is rewound. An independent check called that a wrong answer: one consumer has read the old bytes, and another
reads the new ones, with no error of its own. Not saving them was not built. Release 0.5.0 documents that a model may catch the error and
go on with its next put, which would then skip a step. So it stays a stated limit.

The wait costs a put one or two synced writes. With one small rank on each side, on a busy machine, the median put went from
0.6 ms to 1.8 ms (1,000 puts, one run each).

Near writes while far does, so the second disk adds two small messages and a round trip. On a very busy machine the median put took
2.0 to 2.5 ms before and 2.0 to 2.2 ms after (2,000 puts, three runs each). A put now also waits up to a second for a frozen near.

A disk that cannot write removes its file, which a full one still can, and then counts as having answered. So puts go on when every
disk is full. If after a power cut neither holder has a whole file, a producer's join raises `ReplayMismatch`, until the run is
rewound, or is stopped and started again. While both disks are stuck, or can neither write nor remove, puts wait and the shard moves.

A stuck disk has the bytes of a sound disk and an earlier cut, so beside a lost or full one it passed for whole. Only a third disk can tell.
Far therefore does without a disk only once the coordinator has recorded that it lags. So puts beside a stuck disk need a coordinator, once.

| Option | Verdict |
| --- | --- |
| A file that has lagged never counts as whole | No. On a shared file system both may lag in turn, and a plain power cut would need the operator. Two files together lack nothing |
| The record stands for the whole epoch | No. After one slow second, the loss of the other disk weeks later would need the operator |
| **Far takes it back when the disk has caught up, and numbers its reports** | Built. It costs two records for each stall of over a second |

What remains is one disk that is lost, and the other restored from seconds before the cut.

[native-lines.md](native-lines.md) tells how the usual put has since come to bypass the gate. Until then, the file was written anew after 128 KiB of appends. At 1 MiB, its rise and fall on two holders now and then failed the
test that a long run's disk stays flat.
