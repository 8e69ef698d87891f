# `recover` took complete checkpoints back

`known/02`

**Found by** independent testing by a model before 0.4.0, and listed as a known issue.

**How it showed.** After `recover` from a seed that had been away, `restart_time` was 10 and not 40, and those reads
were released.

**Cause.** Only the records knew which checkpoints were complete.

**Fix.** Holders write that down too, and the coordinator mends its records from their disks. See [old
records](../old-records.md).

**Cost.** Where machines share no folder, one more write by a component's holders after each of its checkpoints. Nobody
waits for it.

**Test.** `tests/simulator/test_old_records.py` and `tests/launch/test_forgetful_seeds.py`.
