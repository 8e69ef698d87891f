# A stand-in's later jobs dropped values under the first job's mask

`user/02`

**Found by** an independent tester (a model). This is what the fix of `user/01` had left.

**How it showed.** Next year's sea ice reached one cell further. The job warned, and put nothing there.

**Cause.** The first job masks the cells that its files never have a value in, and a run's mask cannot change.

**Fix.** A later job whose files have values under the mask is
refused before it joins. `--keep-mask` goes on without them. A record that the sample missed is refused at its put.

`join` could also fall back on the first file's own mask, taking the run for one of 0.4.0. A stand-in has its own way back
to that release's grids, and now uses only that.

Never masking was rejected: `fill` and `coverage` need land to be masked.

**Tried and undone.** A first version masked nothing if the missing cells moved and no reader seemed to need a mask. That
gave wrong values (`parts3/04`).

**A narrower rule, tried and not kept.** A new run masked nothing only if every field on the grid came and went in a quarter or
more of the cells where it ever had a value, and no reader had `fill` (a merge's too), `weights` or a method other than
`conservative`. With it the scripts of `user/01`, `user/02` and `parts3/04` all held. But a sea temperature that is missing under
clouds, or under a small sea's winter ice, comes and goes just as much, and its other missing cells are land. On a file with one
cell of land, and two of seven sea cells missing in one record:

| Over land | Today | With the rule |
| --- | --- | --- |
| `coverage`, by which a model finds its land | 0 | 1 |
| An input with `fill = "nearest"` that a later edit adds | 280 K | Missing |

Nothing was said in either case, and the run's mask could not be mended afterwards. No threshold helps, since clouds may hide any
share of the sea, and the run file cannot say who will call `coverage` or be added. A refusal is better than these wrong
values. `test_land_is_masked_though_clouds_hide_much_of_the_sea` fails with the rule. A real cure needs a mask that can grow
between jobs.

**The cure.** A job that begins with a carryover plans anew, and `cut_piece` already makes the rows that no old rank had
invalid. That is just what an unbroken run would have saved for those cells. So in such a job the stand-in joins with the stored
mask widened by its files' values, and tells `_check_grid` which digest the grid has with the stored mask. The refusal of any other
job now advises `--redecompose`, which loses nothing. Two cases stay refused: a reader that has joined with the stand-in's very
grid, whose own mask would hide the values, and an added field that would unmask land which a reader fills.

Also weighed: taking the first mask from all the records, which was done already, since the script's second file is not given to
the first job; and carrying over whenever a stand-in's `command` changes. A pattern such as `ice_*.nc` changes no command, and
a new command would gain an edit's conditions, such as a shared folder and a clean stop.

On the way: files with no value at all, such as a summer without ice, were taken to have values everywhere, and refused.

**By default.** The script gives no `--redecompose`. A refused stand-in now leaves the file `widen` in the run's folder, and the next
start takes the carryover for it. If that is refused the job still starts, since it may have `--keep-mask` by now. `gridlink run` makes that
next start itself, once, if every component is one that it would restart after a crash. A model with outputs and no checkpoints is not: it
may have put a step already, and would go on from `next_time` with its old state.

Two ways to know beforehand were rejected. Running the stand-in's command as a probe repeats whatever else that shell line does, and reads
every job's files twice. Starting the models only after the stand-ins have joined slows every job.

**A reader on the same grid.** The stand-in notes each pair of digests in `widened/`, so after the carryover any rank may join with the wider
grid, and the archiver finds its work folder under the earlier digest. Still refused is an archiver that fills, whose repeated read would differ
from its file, and one whose grid is also another source's, which a new run refuses too.

**Left.** By hand, or beside a model that cannot restart, the job fails once (`tests/known_issues/test_files_and_settings.py`). The second
start was not tried under Slurm. Reads that were made before the mask widened had
`fill` and `coverage` by the old one; nothing could have known better, since that job has not got the later files. It has an expected failure there too.

**Cost.** A later job reads its whole sample, even once it has seen cells move. After an edit it opens its files a third time. A job that needs a wider mask starts twice.

**Test.** `tests/bindings/test_stand_in_rejoins.py` and `test_spreading_ice.py`.
