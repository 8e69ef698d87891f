# An upgrade stranded edges a little past a turn

`values2/11`

**Found by** an independent tester (a model) of the fixes to values and files.

**How it showed.** A run of 0.4.0 whose consumer's edges end at 360.002 was refused at its next get with a budget, and
could not change its grid.

**Cause.** Every plan was made again, and the refusal from `values/14` spared no run under way.

**Fix.** An input that has a plan of 0.4.0 is planned without that refusal, and warns of it. At first it kept the old plan,
which an edit lost (`last3/01`).

**Cost.** The overlap is counted twice, as it was.

**Test.** `tests/runs/test_what_0_4_0_began_goes_on.py`, on a folder that 0.4.0 wrote.

**Two attempts at the overlap, not kept.** The expected failure is in that file too.

- The last edge was cut back to a full turn ([the patch](../paths/a-ring-ends-at-a-turn.patch)). A total of 32 then arrived as 32, where it had been 32.00014. So that no read has both weights,
  that needs a new revision, and a revision goes by the run file alone. So every stored input with a total changed over. The tests of stored runs passed. But a plain run with a
  total, and no checkpoints, was then refused if its last job before the upgrade had ended in a power cut. Without the patch it goes on.
- An edit was allowed to correct the grid: see [K16](k16-a-misread-grid-stays.md).
