# A budget left out the column that a halo repeats

`methods/05`

**Found by** an independent tester (a model) of regridding and combining.

**How it showed.** It reported 2.8% lost, though all had arrived.

**Cause.** The copy with the lowest index counted, even if nobody owned it.

**Fix.** Repeats are found among owned cells only, in plans and in reads from `initial`.

**Cost.** Planning a budget always asks the consumer's neighbouring shards for their cells, as `conserve` does.

**Test.** tests/runs/test_values_of_methods.py, `test_a_budget_counts_the_column_that_a_halo_repeats`.

**In a replay** ranks do not know each other's halos. So a recording with a budget now notes the cells that each rank owned,
and the copy that counted in the run counts in the replay. An older recording still goes by the lowest index. Test:
`test_a_replays_budget_counts_the_column_that_another_ranks_halo_repeats`, in tests/runs/test_recording_of_own_corners.py.

**That broke a replay with other halos** (`values31/12`, by an independent tester (a model) of the change): the copy that
counted was now a halo, and the budget was 0.917. A rank that has all cells, or owns one that no recorded rank did, no longer
asks the recording. Test: `test_a_replay_may_own_the_other_copy_of_a_column`. A rank cannot see that only another rank's halo
has changed, so a replay on several ranks with other halos may still count a repeated column twice, or not at all.
That and the older recording are expected failures in tests/known_issues/test_blends_and_shares.py.

**An attempt at both, not kept** ([the patch](../paths/a-replayed-rank-counts-as-recorded.patch)). A rank with just a recorded rank's cells counted those that it alone
had as the recording says, halo or not. Both expected failures then passed. But replays that are right without it went wrong:

| Replay of a run on two ranks, in which only the first keeps its cells | Budget over the true one |
| --- | --- |
| On three ranks with no halos | 0.93 |
| Of a recording by 0.6.0, where a third rank now owns the first one's halo | 1.07 |

The first rank has the same arguments and files there as in a replay that the patch mends. Ranks of a replay do not talk, and may run one after another, so it cannot tell them apart.

**One rank in place of several.** The developer (a model) of that attempt found that a replay on one rank left out a column whose first copy was a halo, even with the
recorded halos: the budget was 0.87 to 0.93 of the true one. A rank knew that it was alone only if the run file said so. Now one that has all cells, and owns a copy of each,
goes by its own halos. Any other asks the recording, as ranks that each have all cells did not. That costs one search for repeats at the join.
`test_one_rank_replays_the_budget_of_two_whatever_its_halos` and the test after it were seen to fail without it.

**That miscounted a replay with its recording's own arguments** (`values51/03`, by an independent tester (a model) of the change). One rank had all cells and owned a copy of each,
while another owned the other copies. The first took itself for the only rank, and the budget was 1.167. Now only rank 0 can seem alone, and not if a recorded rank owned the very same cells,
unless the run file has one rank. That costs a hash and a listing of the folder. `test_a_rank_that_owns_a_copy_of_every_place_may_not_be_alone` was seen to fail without it.
Two cases stay open, since such a rank 0 has the same arguments and files whether it is alone or not. In a recording by 0.6.0 it counts as alone. And one rank that replays
with just the halo of such a recorded rank counts as that one did.

**Ended** by [recording what each rank received](../replayed-budgets.md).
