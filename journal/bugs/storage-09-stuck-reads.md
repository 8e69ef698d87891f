# A disk that stuck in a read was never noticed

`storage/09`

**Found by** an independent tester (a model) of storage.

**How it showed.** A consumer waited for spilled steps, while status showed every disk as sound.

**Cause.** `DiskWatch` timed only writes.

**Fix.** The disk notes each step of every call, of at most 4 MiB, and `DiskWatch` times those too.

**Cost.** Where a file system has no direct I/O, a large write is synced every 4 MiB.

**Test.** `tests/runs/test_disk_that_stands_still.py`.
