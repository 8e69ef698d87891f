# A cell that is in halos only was read as missing

`clients9/07`, fixed but for redecompositions.

**Found by** an independent tester (a model) of the clients.

**How it showed.** Ranks give only their own corners, and by a slip both neighbours mark one column as halo. It was missing at every read. With whole grids, the join is refused.

**Cause.** Ownership is checked by sums that each shard reports. Where no rank knows the whole grid there is no sum to expect, and halos overlap, so theirs do not add up.

**Fix.** When such a producer first registers, its first shard holds back its footprint, and asks the others for the indices that they own and those that their halos seek.
An unmasked cell that nobody owns is the component's fault, with the message that whole grids have. The question is a `QueryCells` with a topic of its own, asked again after any failover. Nothing stored changes.
An edit drops a component that was refused so, as it does with whole grids, and the mended model can then join.

**Other ways.** The planner cannot decide: an owner may have masked the cell, which is right input, and its shard is then never asked. Lists in the stored footprints would change what a rejoin is compared with.
The audit that whole grids use would bring all the corners to one broker. A first search kept all sought cells in one array, and took 367 MB where the one that stands takes 68.

**A wrong guess.** The check at first ran whenever a registration was open, as it is after every edit. But 0.4.0 ran and edited a regional model whose outer ghost cells are unmasked halo.
Its next edit would have been refused for good, since a run's mask cannot change. So cells that are carried over are not checked, and a slip that a redecomposition brings in is still read as missing.

**Cost.** One more round of messages before such a producer is sealed. The first shard holds 64 MiB, the compressed lists, and one shard's unpacked. For 20 million cells, as 102,400 ranks in 1,024 shards would list them,
the lists were 1.4 MB in blocks and 3.3 MB dealt in turn, and the search took 1 s. Indices in no order compress less. A new run of that regional model must mask its ghost cells, as the manual has always asked.

**Tests.** `tests/runs/test_halo_owners.py`, and an expected failure in `tests/known_issues/test_masks.py`. In 80 runs on real brokers with random owners, halos and masks, in most of which a broker was killed or paused
just after the last join, every refusal and read was right.
