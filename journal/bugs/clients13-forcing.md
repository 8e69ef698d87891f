# Four bugs of forcing files

`clients13/01`, `clients13/03`, `clients13/04`, `clients13/05`

**Found by** an independent tester (a model) of the clients.

| Name | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| 01 | With `calendar = "360_day"`, no `start` and `--cycle 1y`, January had July's values after 30 years | Without a start, a year was the files' | Refused, if the run names a calendar other than the Gregorian. So is a cycle in days that drifts against it |
| 05 | A constant that was in each file of a series was refused | Each copy was a record | Equal copies count once |
| 03 | An append to a netCDF-4 file ended the run | HDF5 locks the file, which is opened anew for each record | A failed opening waits up to a minute for the lock, and is made again |
| 04 | Cover that was packed with a `scale_factor` of single precision was 1.00000005, and `valid` ended the run | Values were unpacked in double precision | Fields are unpacked in the type of `scale_factor`, to xarray's bits. Grids are not, so their digests stay |

**Cost.** A run as in 01 that has begun needs its files converted. Repeating them by the run's years instead would have changed its values in mid-run.
For 05, each rank reads every copy once.

**What failed.** The first refusal went by the calendars' names, and so met short runs in which nothing drifts, as another tester found (`parts14/03`).
It now needs a day within the job on which the dates part, or a second lap of a cycle in days.

**What 03 leaves.** A file that its writer keeps open is not whole, so it cannot be read. A minute was too short for a long append, which ended a running job, so a
stand-in that has joined waits for half of `timeouts.stalled`: its own error then comes before its readers'. The test of that was seen to fail without it. Before the join
a minute stays, since each way of joining waits anew, and nothing has been put. A writer that opens it during our read fails too.
Its expected failure demanded a read under the lock, and is replaced by tests/bindings/test_files_that_grow.py.

**What 04 costs.** Such fields change in their last bits. A stand-in repeats a put only after a power cut, so one just before the upgrade ends in a loud mismatch.

**Tests.** The last four in `tests/bindings/test_forcing_dates.py`, and `tests/known_issues/test_files_and_settings.py`.
