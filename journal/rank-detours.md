# A rank that cannot reach a holder

Only brokers' suspicions moved a shard, so such a rank failed after `timeouts.lost`, and so did each restart.

| Option | Result |
| --- | --- |
| Its complaint moves the shard | Not built. One bad rank could keep a shard and its backlog moving |
| A tunnel through near | It passed in the simulator, and failed on Slurm: far's node refused every new connection from the rank's node, near's too |
| **A tunnel through a seed, then near, then the other seeds** | A stall of 8.6 s, and no restart |

The stall is two of the kernel's timeouts: the open connection's, and the next one's. A tunnel at the first failure would halve it,
but would follow every ordinary reset too.
