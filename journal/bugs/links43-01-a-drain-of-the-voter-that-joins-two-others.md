# A drain of the coordinator took the quorum while the other two voters were cut apart (open)

`links43/01`

**Found by** an independent tester (a model) of the mended fixes to voters and backups. 0.6.0 has it too, and even says "Drained".

**How it showed.** On four machines, the link between the two voters that were not the coordinator was down. `status` showed three votes. A drain of the
coordinator's machine was accepted, its seat moved, and the two that stayed waited for each other. `drain` hung, and after `lost` every machine exited
with 75. So it went in four runs of four, and in neither of two without the cut. With the link healed, the next job went on with all four machines
(one run), but not without the half-drained one (two runs).

**Cause.** `Membership.needs` and `Voters._move` know of a cut only from [a broker that enlists by a tunnel](links41-03-a-tunnelled-voter-kept-its-seat.md).
That tells of links to the coordinator alone.

**Fix.** No fix was tried. Both brokers notice the cut and go round it, so they could tell the coordinator.

**Test.** An expected failure, in tests/known_issues/test_links_between_voters.py. It shows in the simulator that the drain is carried out. The simulator
has no etcd, so it does not show the loss of the quorum.
