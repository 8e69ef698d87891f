# Second reading: ensembles, other levels, stations and the logbook

The reader did not write these changes. No fault test's limit, timing, workload or seed was changed. Ensembles changed no existing test.

| Tests | Change | Verdict |
| --- | --- | --- |
| `test_archive.py` (ten kills), `test_rewind.py`, `test_slurm_experiments.py` | Two runs' files are compared by content, since `run_id` differs | As strict for each file: format, attributes, chunks, filters and bits. But the last two came to list only files with `_2030` in their names, and so would miss a stray one. They list all again |
| `archiver.dataset`, `test_archive_formats.py` | Three attributes are dropped first | Sound. `test_archive_logbook.py` checks those |
| `test_rewind*.py`, `test_slurm_experiments.py` | Dates in place of `(6d)` | As strict |
| `test_recording_keeps_each_jobs_past.py`, a lasting restore | It moves `rewound/` away first | Sound. The case as it was is now refused, and a new test shows that a wrong history has the same files |
| `test_folders_name_their_run.py` | An intact folder of 0.7.0 is told by `has_started`, and greets no run | As strict: both sides of each difference are still asserted |
| `plan/exchange.py`, `plan/losses.py`, `stand_in/jobs.py`, `test_strays_search.py` | More general helpers | Sound. The defaults are as before |

## What was tried

Each value and fraction was compared with numpy, in reads and in netCDF and Zarr archives. The grid's latitudes fell, fields and heights were in single
precision, and masks differed by member and step. Most runs were inside a job.

| Area | Trials | Result |
| --- | --- | --- |
| Lost members | Two at once or in turn; three of four; two of 13; before the join, in a hang, and after the last step; a job killed at the decision; recovering together; other ranks, a rewind and a branch afterwards; record and replay; a Fortran reader of layers at stations | Right |
| | A member that closes early and gives 0 | **The archive stopped for all members, and the job gave 0.** Fixed: see [ensembles](../ensembles.md#what-went-wrong-on-the-way) |
| Levels | Other units and signs, NaN and infinity, one level, empty layers, each reduction, monthly means in a 360-day calendar | Right |
| Stations | Centres, corners, poles and seams of 17 published grids, with four methods and two splits; files from xarray and CDO | Right |
| | A global lattice whose edges are in single precision | A station on the seam was missing. Fixed |
| Islands | Random triangles, reduced Gaussian grids, refined boxes, rounded corners, and masked meshes under an equal coast | None is asked for `strays` without cause |
| A folder of 0.7.0 | Going on, a rewind, an edit, `adopt` and a move | No new word, unless a total does fall beside a mesh. That is asked in the first job, and either answer is taken then |

## Left as it is

- Layers are cut exactly. If an edge in single precision is 0.30000001 and the wanted bound 0.3, the next layer gets a sliver of 3e-8 of it. Below a
  sea floor that layer then has a value, with that fraction. This was mended afterwards: such an edge now stands for the bound, as a level does.
- Where two source levels coincide with a wanted one, the first in the column is taken, even if only the second is valid.
