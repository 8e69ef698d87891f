# outside/03: a linked data folder was open to all

**Found by** an independent tester (a model) of the guards, in 0.6.0.

**How it showed.** With `DIR/data/NAME` linked to a folder made by `mkdir`, another user read the saved fields.

**Cause.** `mkdir(exist_ok=True, mode=0o700)` leaves an existing folder's mode, and the files relied on the folder.

**Fix.** Shard files, digest logs and marks are created with mode 600. A broker closes its data folder at every start,
which also covers the files of earlier releases. `DIR/grids` is made private too.

**Cost.** None on a put or get.

**Test.** `tests/runs/test_other_users.py::test_under_any_umask_and_behind_a_link_the_run_is_closed_to_others`.
