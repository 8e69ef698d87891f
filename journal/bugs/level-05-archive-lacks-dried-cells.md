# An archived mean lacked the cells that dried during it

`level/05`

**Found by** an independent tester (a model), with random chains of edited jobs.

**How it showed.** A cell was wet for one day of three, and was missing in that file. A model with no mask gets its mean.

**Cause.** The archiver joined with its source's present grid, and a consumer's mask holds from its next read. Mending that showed a
second cause: a rank whose cells had all dried counted as having no sources, so the others wrote its cells as missing.

**Fix.** The archiver joins with the cells that it had before the edit too, which its carryover has. It masks those itself in each read
that has no earlier put, and where they are only filled. With no mask at all, blank or repeated cells would count. Who writes which
cells is now settled for each seam.

With a method that takes a neighbour's value, such as `nearest`, the file at the edit also has such values for the time that a cell was dry.

**Test.** `tests/apps/test_archive_of_a_moving_coast.py`.

**The fix's own bug.** The next plain job's archiver was refused. It looked for its wider grid only in a carryover, which `down` removes.
It now asks the run. The tests had given `--remask` or an edit to every job that followed.
A stand-in's later widening was refused to it too, since only the stand-in's own grid was noted as widened. The archiver now notes its own.
