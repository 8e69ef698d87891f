# Maps and means blended directions

`public/13`, with `values31/02` and `values31/13`.

**Found by** an independent tester (a model) of inputs made from public bug reports.

**How it showed.** 350 and 10 degrees gave 180.

**Cause.** Only `between` knew a direction by its standard name.

**Fix.** A direction travels with its cosine and sine, and the consumer takes their angle: in maps, time means, expressions
and merges. [The design](../directions.md) has the options. The archiver's monthly mean is that of unit vectors too, those of
its reads. A guest no longer keeps directions in files of their own, which had made it refuse its archive if it gained
`--monthly` (`clients40/05`, by an independent tester (a model) of the clients; tests/apps/test_archive_directions.py).

**Cost.** A direction takes three more float64 planes on the wire and in totals. Its input no longer builds frames in
place, or has its rows made by the producer's ranks. Inputs with no direction are untouched. A mean that crossed no end of the
range changes too, since it is now that of unit vectors: 10, 20 and 90 give 38.7, not 40.

**Tests.** tests/plan/test_bearings.py, tests/runs/test_directions.py, and with a folder that 0.6.0 wrote,
tests/runs/test_directions_across_the_upgrade.py. With `bearings` giving none, 52 of their 72 cases were seen to fail; the
others guard what must not change. The upgrade's test also fails with no changeover, by a `ReplayMismatch`.

**What failed.**

1. The plan refused rows with several sources, which spared equal grids (paths/directions-refused-by-the-plan.patch). But
   by then steps were saved, and those keep their method after an edit. So the remedy did not work, and the run was stranded.
2. `nearest` became the default, and the run file's means and maps were refused (paths/directions-by-nearest.patch). We
   guessed that a stored run would take that as a harmless edit. An independent tester (a model) of the change found that
   a run with no shared folder could not resume (`values31/09`), nor a recorded budget (`values31/11`). Merges and the
   archiver's defaults were refused, and an `expr` was still blended (`values31/13`). It was undone.
