# A viewer of the run file that stays bars the next job

`lab/11`

**Found by** an independent tester (a model) of a lab's daily work.

**How it showed.** While the viewer stayed, the next job failed with "Another `gridlink run` is using".

**Cause.** The supervisor holds the folder's lock until the viewer has gone.

**Fix.** Freeing the lock is not enough: the next job's viewer could not have the first one's port. A supervisor whose job has ended says so with a
file. The next removes that, and the first then ends its viewer and exits with its own job's status. Adopting the living viewer would keep the open
tab, but the next job may have another command or machine.

**Cost.** The first viewer's snapshots go. A guest with `--stay` keeps its own.

**Test.** The last in tests/apps/test_viewer_across_jobs_and_pauses.py.
