# One door for earlier releases

Code for 0.3.0 and 0.4.0 lay all over the package. Each switch, such as `as_in_0_3`, put two readings of a
grid into one function, so whoever mended today's reading had to keep the old one in mind.

**The rule.** Only a folder named `upgrade/` may name a release. `tests/release_names.py` checks that in `make lint`.
A step of reading that has changed is marked `@replaceable`, and `upgrade/grid_steps.py` has its earlier forms.

| Option | Why not |
| --- | --- |
| Give a refused rank the stored grid, and delete the old readings | A file that has truly changed would be taken in silence. And a recording has only a digest |
| Keep a frozen copy of each release's readers | Thousands of lines, where the changed steps take 125 |
| Turn the manifest's two old keys into notes that only `upgrade/` reads | It was drafted, in 46 lines, and removed none. 0.5.0 must still find the keys in a folder that is apart. So the fields are named for their meaning, and lint lets a stored key's name pass |

It deletes little: the old readings have moved, not gone. What is gained is that today's readers have no branches for them.

## The same grid on another processor

`reports/17`. numpy and the C library round arctangents differently from one processor to the next. So a derived
angle or corner had other last bits, the grid another digest, and the next job was refused.

- What Gridlink derives now uses only arithmetic and square roots (`grids/portable.py`).
- Geometry that a model computes, or that 0.5.0 derived, is given the stored bits if it differs by round-off alone.

Rounding before the digest was not chosen: among a million values, some always lie at a boundary of the rounding.
A recording of 0.5.0 has no geometry to compare with, and so still needs the kind of processor that made it.
