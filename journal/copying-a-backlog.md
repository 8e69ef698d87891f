# Copying a backlog behind the puts

## The problem

A new epoch took puts only once its new holder had the whole shard. With 440 MB a shard and links of 40 Mbit/s, puts
raised `NotSaved` after 61 s, and the job used up its restarts.

## Options

| Design | Why not |
| --- | --- |
| Tell the ranks that a copy is under way | They would live, but a put would take as long as the copy |
| Copy ahead, as drains did | It needs both old holders. It also stopped at the memory budget or after 30 s, and puts waited for the rest |
| Copy behind, and never start from the new holder | A false suspicion or a drain, and then one loss, would lose steps |
| **Copy behind, and let the earlier holders lend** | Chosen. It serves failures and planned moves alike, so copying ahead was deleted |

`protocol/backlog.m` has the rule and eight flawed variants.

- The last put of each output, unfolded pieces and recent totals are copied first. A lender may lack them.
- A shard that is not synced writes its disks after the epoch is active, and `floor` rises only then. Otherwise puts would wait
  for a write as large as `storage.memory`.
- **Checkpoints wait for the copy**, since they promise two disks. That is the cost: in a drain, copying ahead held no checkpoint.
  Lenders that write their copies for each checkpoint would remove it for planned moves. That was not built.

## Figures

One run each, on a loaded machine. One producer rank, four brokers, and one holder is killed.

| Backlog | Killed | Longest put | Two copies after |
| --- | --- | --- | --- |
| 20 steps of 1 MiB | far | 0.02 s | 0.1 s |
| 3,000 of 1 MiB | far | 0.17 s | 12 s |
| 3,000 of 1 MiB | near | 0.50 s | 18 s |
| 50,000 of 4 KiB | far | 0.30 s | 2.8 s |

On nine Slurm nodes at 40 Mbit/s, where a put takes about 1 s with no fault, the job now finishes. Its longest put took 2.6 s,
with the time to notice the silent node.

## Where the longest put goes

The aim is 2 s. On those links a piece of 1 MB takes 0.22 s by itself. One put of 2.50 s was traced:

| Part | Seconds |
| --- | --- |
| Noticing the silent node | 1.33 |
| The new epoch's two rounds with the coordinator | 0.15 |
| The state, with the last put | 0.23 |
| The put again, beside the copy's first window of two pieces | 0.79 |

So the copy now begins with a rest as long as the state took, and with its smallest window. Three runs before that gave 2.44 to 2.50 s. Runs
after it gave 2.14, 2.15, 2.16, 2.18 and 2.39 s, and 2.88 s once, for a rank of the atmosphere. Three more, which seem to have had no put under way
at the loss, gave under 0.8 s. The machine's load was 40 to 400.

**At 40 Mbit/s the aim is still missed.** At 1 Gbit/s the same backlog gives 1.50 s, and a loss with no backlog 1.3 to 1.5 s. What is left does not
grow with the backlog: the time to notice, and two pieces a rank on the link. Copying the last put behind too would save one of them, but the model's
`last_put_behind` shows that this loses a step. It may be safe when near is the source, which was not tried.

A model that waits for its checkpoints still waits for the whole copy at the next one: 123 s on those links.

## Wrong guesses

- TCP was to share the link fairly. With windows of 16 MiB, the longest puts of two runs took 7.8 and 16 s. A window now takes about
  0.1 s, and a rest as long follows. That gave the 2.6 s, and costs up to half of the copy's speed.
- A file of spilled blobs closed the shard's log, so the next append failed, and the disk passed for broken. The simulated disk allowed
  that append. It no longer does.
- A lender with a rotten disk was only checked when it lent. As the next holder it did without the steps, while the whole holder was
  merely paused. Now any copy that the epoch relies on ends it.
