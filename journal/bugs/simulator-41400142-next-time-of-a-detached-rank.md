# After a detach and a crash, `next_time` gave the input's first read

**Found by** the simulator (seed 41400142, `--harsh --leaving`), and as a tester's lead.

**How it showed.** A rank without checkpoints read up to t=6, detached and was killed. In its next life `next_time` gave t=3, its very
first read, and that get raised `StepReleased`. A program that cuts its own files back to `next_time` would have lost them.

**Cause.** The holders send a detached rank no cursor, so it began with a fresh one. It asked them what is kept only after a close.

**Fix.** It asks them if it is detached, too. So `next_time` raises `StepReleased`, as it always did in a later job.

**Cost.** None.

**Test.** `test_after_a_crash_next_time_says_that_it_has_detached` in tests/runs/test_detaching.py. I saw it fail without the fix. At the
commit where the seed failed, this one change makes it pass.

**Wrong guess.** That the workload was too strict. The get's error was right, since the detach stood until the run rewound. But the
workload made that get only because `next_time` had named it. The workload is unchanged.
