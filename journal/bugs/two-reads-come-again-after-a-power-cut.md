# Two reads come again after a power cut of a synced run (open)

**Found by** the simulator: seed 9110294, with `--harsh --varied`.

**How it showed.** A rank had got the reads at 27 and 28 when the power went. `next_time` then gave 27. Both reads are
kept, and both are marked as repeated, so nothing is lost or wrong. But the manual says that one read comes again at most.

**Cause.** A get tells the disks of its read before it returns, so they hold that read [in doubt](../reads-in-doubt.md).
The next get's `ConfirmLife` ends the doubt, but only in far's memory. The disks hear of it by near's next tick. A power
cut within that tick and its sync finds the first read in doubt, and no word of the second.

**Why the model missed it.** `protocol/take_back.m` asks of the disks only that they mark what comes again.

**Why it stays.** A get would have to wait until the disks had the receipt of the one before. For steps that are shorter
than a tick, that is one more sync in each get, in the default mode of one machine. [A patch](../paths/a-get-waits-for-the-last-receipt.patch)
has far sync such a `ConfirmLife`. This bug's test then passes, but `test_a_synced_backlog_is_read_while_every_disk_is_full`
hangs: near spares only logged reads a full disk. It was not timed.

**Test.** The last in `tests/simulator/test_receipts.py`, which is expected to fail.
