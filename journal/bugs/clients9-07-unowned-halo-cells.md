# A cell that is in halos only is read as missing

`clients9/07`, open.

**Found by** an independent tester (a model) of the clients.

**How it shows.** Ranks give only their own corners, and by a slip both neighbours mark one column as halo. It is missing at every read. With whole grids, the join is refused.

**Cause.** Ownership is checked by sums that each shard reports. Where no rank knows the whole grid there is no sum to expect, and halos overlap, so theirs do not add up.

**Weighed, and not built.** No rank or shard can decide alone, since the owner may be in any other. The planner cannot either: an owner may have masked the cell, which is right input,
and its shard is then never asked. An exact check needs each shard's list of cells in its stored footprint, or an audit of all registrations before every such component is sealed.
The first changes what a rejoin is compared with, and the second changes the protocol. It was found in the last hour of work, too late for either to be tried under faults.
Either would also stop a regional model that marks its outer ghost cells as halo and does not mask them, whose registration is the same and whose reads are right.

**Test.** An expected failure in tests/known_issues/test_masks.py.
