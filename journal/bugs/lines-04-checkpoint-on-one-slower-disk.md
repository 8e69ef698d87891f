# A checkpoint failed on one slower disk

`lines/04`

**Found by** an independent tester (a model) of the path of a put and a get.

**How it showed.** A large checkpoint raised `NotSaved` while one sound disk was writing it. `size/06` and `lines/04` are one bug, found
twice.

**Cause.** Ranks were told to wait only while both disks were behind.

**Fix.** [Work that advances](../waits-that-advance.md) no longer counts against `lost`. Each holder speaks for its own disk, unless that
fails or is stuck.

**Cost.** A small message a second to each of the shard's ranks while the work lasts. Work that crawls is given up only after `stalled`.

**Test.** `tests/simulator/test_headway.py`: `test_a_checkpoint_waits_for_one_disk_that_is_writing`.
