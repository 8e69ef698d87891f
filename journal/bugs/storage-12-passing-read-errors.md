# Four seconds of read errors ended a run for good

`storage/12`

**Found by** an independent tester (a model) of storage.

**How it showed.** The only holder could not open its files during a failover. The new holder got none of the steps, and
every later read raised `DataLost`, also in the next job.

**Cause.** Any `OSError` counted as damage. The registry then recorded unreadable registrations as the component's fault.

**Fix.** A read error is `ReadFailed`, which is tried again and shown as a failing disk. A log that cannot be read at the
start is `UNREAD`, not empty. `np.fromfile`, which turns `EIO` into a short read, is no longer used. The registry blames a
component neither for a lack of memory, nor for damage once its cells are on record. See [the audit](../giving-up-a-copy.md).

**Cost.** A shard whose only copy cannot be read waits, where it went on without those steps.

**Test.** `tests/simulator/test_last_sound_copy.py`, and `tests/runs/test_read_errors.py`. The first version of the
failover test passed on the old code, because a write failed too and held the epoch up. It now stops the run first.
