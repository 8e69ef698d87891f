# A disk that stuck in a large write outlasted `lost`

`storage/11`

**Found by** an independent tester (a model) of storage.

**How it showed.** A checkpoint of 800 MB failed after 60 s, and the stuck holder kept its copy.

**Cause.** A write was allowed time by its whole size, whether or not it moved.

**Fix.** It is [timed by its steps](storage-09-stuck-reads.md) as well.

**Cost.** As there.

**Test.** `tests/runs/test_disk_that_stands_still.py`.
