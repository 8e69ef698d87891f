# A guest on a slow link ended the run

`size/07`

**Found by** an independent tester (a model) of full-size and long runs.

**How it showed.** The ocean's held put raised `PeerLost`, naming its own brokers, while a guest's read was crossing its link.

**Cause.** A get that no rank explained was given `lost`, and its failure went to every put behind it.

**Fix.** [Work that advances](../waits-that-advance.md) no longer counts against `lost`. A put behind a read that has not come, from brokers
that are up, now waits for a live consumer, even if that get gives up.

**Cost.** A survey asks the kernel about each connection that a get waits on.

**Test.** `tests/simulator/test_headway.py`: `test_a_read_in_transit_fails_neither_its_get_nor_the_put_behind_it`, and the next.
