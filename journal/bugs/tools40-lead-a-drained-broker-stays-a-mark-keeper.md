# A drained broker stayed a mark keeper

**Found by** an independent tester (a model) of the operator's tools, as a lead.

**How it showed.** One of three or four machines was drained. After a power cut in which a holder lost its disk, the next job began half of `lost` late.

**Cause.** A shard's keepers changed only if that left it more that were fit. With no broker to take the drained one's place, it stayed on the
list, and the start from a lone copy waited for its mark.

**Fix.** A drained keeper is struck off once it has left. While it runs it stays, since it may be the only one.

**Cost.** None.

**Test.** `test_a_start_from_one_disk_does_not_wait_for_the_mark_of_a_drained_broker` in tests/simulator/test_drains.py. Without the fix the start took 31 s.
