# Maps and means blend directions

`public/13`, open.

**Found by** an independent tester (a model) of inputs made from public bug reports.

**How it showed.** 350 and 10 degrees gave 180.

**Cause.** Only `between` knew a direction by its standard name.

**Fixed in the archiver.** By default a guest reads directions in an input of their own, as snapshots and by `nearest`.
A monthly mean is that of unit vectors (`values31/02`). Test: tests/apps/test_archive_directions.py.

**Cost.** A guest's directions are in other files than before, and with `--monthly` in one for each put. Their totals
take 40 bytes a value, not 24. A series cannot change its fields, so one that 0.6.0 began goes on blending, with a warning.

**Open** for the inputs of a run file, with expected failures in tests/known_issues/test_blends_and_shares.py. The whole
fix is to carry a direction as two components through the brokers, which has not been built.

**What failed.**

1. The plan refused rows with several sources, which spared equal grids (paths/directions-refused-by-the-plan.patch). But
   by then steps were saved, and those keep their method after an edit. So the remedy did not work, and the run was stranded.
2. `nearest` became the default, and the run file's means and maps were refused (paths/directions-by-nearest.patch). We
   guessed that a stored run would take that as a harmless edit. An independent tester (a model) of the change found that
   a run with no shared folder could not resume (`values31/09`), nor a recorded budget (`values31/11`). Merges and the
   archiver's defaults were refused, and an `expr` was still blended (`values31/13`). It was undone. Test: tests/runs/test_directions.py.
