# `drain` waited ten minutes for a run that had stopped

**Found by** a model that tested the disks' fixes.

**Cause.** Its one timeout, which is meant for a long copy, also covered finding a broker.

**Fix.** Whenever the broker that it asked is gone, it looks whether the folder says that the run has stopped. If so, and no coordinator
answers in 5 s, it raises `RunStopped`. After a crash of all brokers it still waits, since they may come back.

**Cost.** None.

**Test.** `test_drain_does_not_wait_for_a_run_that_has_stopped`, in `tests/launch/test_up_down.py`.

**What failed.** To ask in slices of 5 s would have left hundreds of connections open in a long drain.
