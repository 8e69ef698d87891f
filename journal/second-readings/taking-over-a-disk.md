# Second reading: taking over a disk

The tests are in `tests/launch/test_slurm_losses.py`. The first two took a free lock for proof of death, so their faults had to change.

| Test | What changed | Verdict |
| --- | --- | --- |
| `test_spares_replace_both_holders_of_a_synced_shard` | Slurm is told that the nodes are down. Limits and assertions are the same | Sound. But its old fault, two holders killed without Slurm's knowledge, was left with no test |
| `test_holders_that_may_still_take_puts_are_left_to_the_next_job` | New, in that fault's place | It was weaker: it checked rank 0 alone, and allowed a restart from the beginning. It now has the old test's checks of every rank, and runs the old fault too |
| `test_puts_that_cannot_be_replayed_outlive_both_their_holders` | Slurm is told, and the viewer reads in the next job | Sound. File dates showed that the reads come in the second job, whose ocean puts nothing. It looked for `DataLost` only in the first job's output, and now looks in both |
| `test_the_supervisor_asks_for_losses_by_no_broker_that_may_be_among_them` | Its mocks grew | As strict |

What these tests no longer show is a job that goes on by itself after both holders die unnoticed by Slurm. That is the stated break:
such a job went on after 17 s under 0.7.0, and now exits with 75 after 71 s, unless its run rewinds by itself.

## Also tried

| Trial | Result |
| --- | --- |
| Both holders are cut off, and return as a spare is named or as it takes their disk. Five cases, under `together`, `replay = "rewind"`, and with the nodes set down | Each job finished, with every read right |
| Three jobs killed in a row on alternating nodes, then a rewind | Right values. One heir's folder is left on each disk |
| Backups with drafts, with a disk's files missing or half there, and refreshed in place | They go on rightly if one holder's copy is whole. Otherwise a join raises `DataLost` |
| A takeover on a full disk | The broker cannot start until there is room, where 0.7.0's could. Nothing is lost. Its traceback is now a message |
| Two mounts that cache names | The old broker confirmed appends that its heir could lack. Mended: see [the design](../taking-over-a-disk.md#a-cached-name) |
| Guests on two login nodes, in a chain | Right values, and no wait. Each host left a shard for good, which is mended |
