# A shard went back to a disk that was still slow

`guards21/lead`. It was in 0.6.0 too.

**Found by** an independent tester (a model) of the fixes to guards and waits.

**How it showed.** A shard left a disk that wrote 200 kB/s, and went back 45 s later. With `lost` at 8 s, a call then failed.

**Cause.** An idle disk has no late writes, and that passed for recovery. Also, the broker allowed a step of 4 MB four seconds on
top of half of `lost`, and the calls did not, so they could give up just before the shard moved.

**Fix.** A disk that was named slow must write 2 MiB in time before it is cleared. Until then, a shard that has left it goes back only for want of others.
A step counts as headway for the time that its size allows.

**Cost.** After a passing stall, ranks are served from another machine for at least 15 s. That doubles with each spell or failed test, up to 10 minutes.

**Test.** `tests/simulator/test_slow_disk_is_retested.py` and `tests/runs/test_a_disk_s_step_takes_time.py`.

**What failed.** The test write alone changed nothing: a shard went back to its ranks' own broker whether or not that was slow.
