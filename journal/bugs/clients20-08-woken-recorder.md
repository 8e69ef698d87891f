# A replaced rank woke, and wrote an abandoned frame into a recording

`clients20/08`

**Found by** an independent tester (a model) of the clients.

**How it showed.** A replay gave a value of the old history, and ended early.

**Cause.** Any frame that differed was taken for the newer history.

**Fix.** Each life reaches the folder through a pass that its successor removes: see ../fencing-files.md. A file that the old life had open is
replaced by a copy.

**Cost.** A symbolic link is made and removed for each frame, beside its fsync. Not timed.

**Test.** `test_a_rank_that_wakes_after_a_rewind_changes_nothing` in tests/runs/test_recording_keeps_each_jobs_past.py.
