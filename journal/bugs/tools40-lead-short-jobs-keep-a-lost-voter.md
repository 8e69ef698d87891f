# A chain of short jobs never replaced a lost voter

**Found by** an independent tester (a model) of the operator's tools, as a lead.

**How it showed.** A voter's machine was gone for good, and another was free. If each job was shorter than half of `lost`, or than 30 s, the seat
stayed empty. Each job then waited 10 s for it, and one more loss would have needed `recover`.

**Cause.** Each coordinator counted the absence from its own start.

**Fix.** The records say for how long each seat's broker has been away, and the next coordinator counts on. The count ends when that broker
comes, or a seat moves. It is not used until brokers have had time to find the new coordinator, so a voter that is back keeps its seat.

**Cost.** One small write a second while a voter is away, until its time is up.

**Test.** `test_a_voters_absence_adds_up_over_short_jobs_until_it_comes` in tests/cluster/test_choosing_voters.py, which was seen to fail without the fix.
In six real jobs of 27 s the seat never moved before. Now it moved in the fourth, and the later ones took 15 s.

**A lead that was no bug.** `drain --lost` of a voter returns once the broker is given up, and `status` may then show no voter. That is the seat's
move, in which both other members start again, as docs/etcd.md warns. In a real run three voted again 8 s after the command.
