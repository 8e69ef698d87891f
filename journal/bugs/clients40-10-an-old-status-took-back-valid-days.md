# A machine's old status took back valid days, or left abandoned ones

`clients40/10` and `clients40/08`

**Found by** an independent tester (a model) of the clients and connectors. The first came from the fix of archive/09.

**How it showed.** Machines shared no run folder, and a guest archived on one of them. After a failed job and a rewind, the end of every later job
moved all days since the cut to `rewound/`. Without the failure, the abandoned days stayed for good.

**Cause.** Such a folder has no records, so its rewinds were taken from `status.json`. Only the machine that stops a job writes that. An old one
lacked the rewind that the files had heeded, which passed for a restored backup.

**Fix.** Every broker notes the run's rewinds in its folder's `stopped` file. A job's end uses that, and only if this job wrote it.

**Cost.** None.

**Tests.** The three about rewinds in tests/launch/test_archives_of_machines_apart.py. The first two were seen to fail without the fix.
