# Two reads came again after a power cut of a synced run

**Found by** the simulator: seed 9110294, with `--harsh --varied`.

**How it showed.** A rank had got the reads at 27 and 28 when the power went. `next_time` then gave 27. Both reads are
kept, and both are marked as repeated, so nothing is lost or wrong. But the manual says that one read comes again at most.

**Cause.** A get tells the disks of its read before it returns, so they hold that read [in doubt](../reads-in-doubt.md).
The next get's `ConfirmLife` ends the doubt, but only in far's memory. The disks hear of it by near's next tick. A power
cut within that tick and its sync finds the first read in doubt, and no word of the second.

**Why the model missed it.** `protocol/take_back.m` asks of the disks only that they mark what comes again.

**Fix.** A rank without checkpoints has each get's `ConfirmLife` synced, [so that none is skipped](a-power-cut-forgets-which-reads-were-made.md),
which has the cost. That is also the receipt of the get before. Near answers it as a logged read, so a full disk does not hold it.

**What failed.** [An earlier patch](../paths/a-get-waits-for-the-last-receipt.patch)
has far sync such a `ConfirmLife`. This bug's test then passes, but `test_a_synced_backlog_is_read_while_every_disk_is_full`
hangs: near spares only logged reads a full disk. It was not timed.

**Test.** The last in `tests/simulator/test_receipts.py`.
