# A viewer of the run file that stays bars the next job

`lab/11`, **open**

**Found by** an independent tester (a model) of a lab's daily work.

**How it showed.** While the viewer stayed, the next job failed with "Another `gridlink run` is using".

**Cause.** The supervisor holds the folder's lock until the viewer has gone.

**No fix was tried.** Freeing the lock is not enough: the next job would start a second viewer, which takes the first one's rank and cannot have its port.
The next supervisor would have to adopt the living process. A guest with `--stay` does follow.

**Test.** Expected to fail, in tests/known_issues/test_archives_and_viewers.py.
