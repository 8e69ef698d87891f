# A rank that cannot reach a holder

Only brokers' suspicions moved a shard, so such a rank failed after `timeouts.lost`, and so did each restart.

| Option | Result |
| --- | --- |
| Its complaint moves the shard | Not built. One bad rank could keep a shard and its backlog moving |
| A tunnel through near | It passed in the simulator, and failed on Slurm: far's node refused every new connection from the rank's node, near's too |
| **A tunnel through a seed, then near, then the other seeds** | A stall of 8.6 s, and no restart |

The stall is two of the kernel's timeouts: the open connection's, and the next one's. A tunnel at the first failure would halve it,
but would follow every ordinary reset too.

**A bug that `make promises` found** (chaos seed 495396). A rank tried its own broker and three others, chosen by its pid.
In a machine's own folder there are four to choose from: the seeds, and its own broker again. Two seeds were its holders, so
one rank in four never tried the third, and raised `PeerLost` for as long as the fault lasted. Every seed is now tried.
