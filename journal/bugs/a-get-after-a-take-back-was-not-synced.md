# A get after a take-back was not synced

**Found by** the simulator: `--first 1082 --harsh --between`.

**How it showed.** In a synced run, a rank was killed while its get waited. Its next life got that read. After a power
cut the read came again, without `frame.repeated`.

**Cause.** The new life's join took the read's offer back, on disk. Its get then passed for a repeat of the old life's,
and was answered with no sync. So the disks still said that nobody had got the read.

**Fix.** Far spares a get its sync only if the same attachment's last entry for that input was the same get.

**Wrong guesses.** The seed also has a full disk, so `_spare_reads_a_failing_disk` was suspected. Making `has_asked`
require the offer did nothing: the `ConfirmLife` before the get has already made it, in far's memory only.

**Test.** `tests/simulator/test_reads_on_full_disks.py`.
