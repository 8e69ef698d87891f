# After a detach and a crash, `next_time` gave the input's first read

`simulator-41400142`

**Found by** the simulator (seed 41400142, `--harsh --leaving`), and as a tester's lead.

**How it showed.** A rank without checkpoints read up to t=6, detached and was killed. In its next life `next_time` gave t=3, its very
first read, and that get raised `StepReleased`. A program that cuts its own files back to `next_time` would have lost them.

**Cause.** The holders sent a detached rank no cursor, so it began with a fresh one. It asked them what is kept only after a close.

**Tried and undone.** Having it ask them if it is detached, so that `next_time` raises `StepReleased` as it does in a later job. That failed
a right model, which printed `next_time` at its start and made no more gets (`cuts43/03`).

**Fix.** The holders send a detached rank the position that they have kept, and `next_time` gives that. To make it exact, `detach` first waits until both know
the rank's last read, and after `gridlink detach` near takes it from the rank's words. An edit drops a detached component's cursors, so after one `next_time` raises
`StepReleased`, as it already did after a close or a power cut. `protocol/between.m` has the rule, and its variant `detach_unawaited` breaks it. It was wrong for merges at first (`cuts51/03`).

**Cost.** `detach` takes one more round trip to the holders, for which it waits a quarter of `timeouts.lost` at most (`cuts51/04`). After an edit, a rank that had detached alone is told
its peers' position.

**The seed.** The get's error was right: without checkpoints a detach is final at once, and stands until the run rewinds. The workload now
accepts it from such a rank that has itself asked to detach, and has not read since. It still requires every read of the last history.

**Test.** tests/runs/test_next_time_after_a_detach.py, all of which I saw fail without the fix. tests/runs/test_detaching.py has the model that the first attempt failed.
