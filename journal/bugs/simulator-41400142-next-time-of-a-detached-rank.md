# After a detach and a crash, `next_time` gives the input's first read

`simulator-41400142`, open.

**Found by** the simulator (seed 41400142, `--harsh --leaving`), and as a tester's lead.

**How it showed.** A rank without checkpoints read up to t=6, detached and was killed. In its next life `next_time` gave t=3, its very
first read, and that get raised `StepReleased`. A program that cuts its own files back to `next_time` would have lost them.

**Cause.** The holders send a detached rank no cursor, so it began with a fresh one. It asked them what is kept only after a close.

**Tried and undone.** Having it ask them if it is detached, so that `next_time` raises `StepReleased` as it does in a later job. That failed
a right model, which printed `next_time` at its start and made no more gets (`cuts43/03`). The true position would do, but the holders
would have to keep and send a detached rank's cursor. That has not been built.

**The seed.** The get's error was right: without checkpoints a detach is final at once, and stands until the run rewinds. The workload now
accepts it from such a rank that has itself asked to detach, and has not read since. It still requires every read of the last history.

**Test.** An expected failure in tests/known_issues/test_next_time_after_a_detach.py. tests/runs/test_detaching.py has the model that the attempt failed.
