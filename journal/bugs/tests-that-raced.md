# Two tests that raced

Both showed while the tests' threads were paused at random, for 10 to 500 ms.

## A wait that did not wait

`test_a_fill_waits_for_a_consumer_rank_that_was_behind` expects an edit to be refused, because a read has been released.
It waited until a put's piece was gone. But a mean's pieces go as soon as they are folded, and reads that nobody needs
are released only at the next tick. If `down` came first, the read was still kept, and the edit was taken: 1 run in 12.

The test now waits for the feed's floor, which `Inspect("kept")` tells. `await_release` proves nothing about a mean.

## Records that went with their machine

In `test_a_spare_replaces_a_machine_that_the_demo_loses`, the report missed one of the viewer's reads. The lost machine's own
folder had it. That machine hands in its records every 0.4 s, and had made the read since.

On one host the report now reads that folder (`--lost-dir`). Excusing a gap would have hidden a read that was really skipped.
Where a machine is truly destroyed, the report can still miss such a read.
