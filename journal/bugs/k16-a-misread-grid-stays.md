# A run keeps a grid that 0.4.0 misread

`K16`

**Found by** earlier testing by models, and listed as a known issue.

**How it shows.** A stand-in's file names an angle of 30° for its vectors, which 0.4.0 ignored. The resumed run warns at each join, and its readers still get
the components unturned. Masks and edges that 0.4.0 got wrong stay likewise.

**Cause.** A run's saved steps, open means and restart files are on the grid that it began with, so [it keeps that grid](../weights-of-an-earlier-release.md).

**Tried, and not kept** ([the patch](../paths/corners-change-with-a-remask.patch)). With `--remask`, a rank could join with any grid of the same size. A reader then
corrected its [edges past a turn](values2-11-upgrade-strands-edges-past-a-turn.md), and its budget closed. But a producer with saved steps was also let in with its grid upside down and half a turn away.
A step has values and no geometry, so those steps would be read as if they had been put on the new grid. That is as true of a correction as of such a mistake: nothing says which of the
two grids the model meant when it put them. A sound fix would keep both grids, and plan each step by its own. That was not built.

**Ended** in 0.8.0: new steps on such a grid [need `--keep-old-grid`](../old-grids-and-what-files-leave-out.md).

**Test.** tests/runs/test_what_0_4_0_began_goes_on.py, on a folder that 0.4.0 wrote.
