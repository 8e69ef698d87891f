# A cell that is in halos only is read as missing

`clients9/07`. A fix was built, undone, and then completed.

**Found by** an independent tester (a model) of the clients.

**How it shows.** Ranks give only their own corners, and by a slip both neighbours mark one column as halo. It is missing at every read. With whole grids, the join is refused.

**Cause.** Ownership is checked by sums that each shard reports. Where no rank knows the whole grid there is no sum to expect, and halos overlap, so theirs do not add up.

**The attempt** (cb5007b). When such a producer first registered, its first shard held back its footprint, and asked the others for the indices that they own and those that their halos seek.
An unmasked cell that nobody owned was the component's fault, with the message that whole grids have. It cost one more round of messages, and for 20 million cells 1 s.
In 80 runs on real brokers with random owners, halos and masks, most with a broker killed or paused, it refused just what it was meant to.

**Why it was undone.** An independent tester (a model) of values showed that it refused right input (`values14/02`). A global model such as NEMO has a cyclic column at each end, with indices
of its own, and marks these copies as halo. No rank owns those indices, yet in 0.4.0 every read is right and the columns are filled. Masking them, as the message advised, leaves them unfilled.
To stop a right model is worse than to miss a slip. The 80 runs had no such grid. An exact check must ask whether any owned cell has the same corners, and there was no time to build and try that.
The attempt also missed a slip that came with a redecomposition, or in a component that an edit gave its first output (`values14/05`).

**Other ways.** The planner cannot decide: an owner may have masked the cell, which is right input, and its shard is then never asked. Lists in the stored footprints would change what a rejoin is compared with.
The audit that whole grids use would bring all the corners to one broker. A first search kept all sought cells in one array, and took 367 MB where the second took 68.

**A wrong guess.** The check at first ran whenever a registration was open, as it is after every edit. But 0.4.0 ran and edited a regional model whose outer ghost cells are unmasked halo.
Its next edit would have been refused for good, since a run's mask cannot change. So cells that were carried over went unchecked.

**The fix.** The attempt's search by index comes first. Only if it leaves cells over, two more rounds fetch their corners, and ask each shard whether it owns a cell with those, masked or not.
So no broker gathers more corners than those of the cyclic columns. An edit runs the same search on the stored cells, and records the outcome: the next registration is checked unless the old one
already had such a cell. That closes `values14/05`, and stored runs go on. A new regional model with outputs must own or mask its outer ghost cells, as with a whole grid.

**Found on the way.** If some ranks had put before the refusal, the mending edit was refused for uneven puts, which could never be levelled. Whole grids took the same path. Such puts no longer count.

**Tests.** `tests/runs/test_halo_owners.py`, and `tests/runs/test_invalid_and_unowned_cells.py`.
