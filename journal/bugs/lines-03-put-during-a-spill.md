# A put failed while one holder spilled

`lines/03`

**Found by** an independent tester (a model) of the path of a put and a get.

**How it showed.** When a backlog passed `storage.memory`, a put waited for the whole spill, and raised `NotSaved`.

**Cause.** Ranks were told to wait only while both disks were behind.

**Fix.** [Work that advances](../waits-that-advance.md) no longer counts against `lost`.

**Cost.** A small message a second to each of the shard's ranks while the work lasts. Work that crawls is given up only after `stalled`. A
spill is still one write, so one put waits for all of it.

**Test.** `tests/simulator/test_headway.py`: `test_a_checkpoint_waits_for_one_disk_that_is_writing`, since a put waits by the same sync.
