# `recover` forgot half a checkpoint

`voters/12`

**Found by** an independent tester (a model) of the coordinator and its voters.

**How it showed.** One rank took a checkpoint before the voters were lost, and one after. It never counted.

**Cause.** Only the coordinator had counted who had taken it.

**Fix.** Holders report the checkpoints that all a shard's ranks have taken, if they are on disk. They count for the
lives that took them.

**Cost.** None known.

**Test.** `test_a_checkpoint_counts_that_one_rank_took_before_the_loss_and_one_after`, in
tests/launch/test_recover_keeps_what_brokers_know.py.

The script now needs `--go-back`, since its shards lose holders.
