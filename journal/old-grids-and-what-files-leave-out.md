# Old grids, second-order maps and inferred cells

Three results were known or suspected to be wrong, and came with a warning at most.

## A grid that an earlier release misread

0.3.0 and 0.4.0 got some masks, angles and edges wrong, and 0.4.0 took edges that pass a full turn. A run keeps the grid
that it began on, and 0.7.0 only warned at each join. A chain of jobs could go on for years with unturned vectors.

| Option | Verdict |
| --- | --- |
| Correct the grid in mid-run | [Tried earlier](bugs/k16-a-misread-grid-stays.md). Saved steps have no geometry, so they would be read on the wrong grid |
| Refuse the join | The simplest, but the run's saved steps could then not be read, and a stored run must open whole |
| Refuse new puts only | A reader on the wrong grid, such as an archiver, would go on unasked. Edges past a turn are found only by the reader's planner |
| Refuse new puts, and gets of steps that were not saved | Chosen. `--keep-old-grid` lifts it, once for the folder |

A reader learns which steps are saved from one status, at its first get. A producer on a right grid may have put up to
`max_behind` new steps by then, and those reads pass with the warning. Recording the last saved put at the upgrade would
close that gap. It needs every shard's state at the first start, which machines that share no folder do not have.

## Maps with three weights for each link

SCRIP writes three weights into every conservative map, whichever order is wanted. The first is its first-order method,
and is right for such a map. But `cdo gencon2` also writes `remap_order = 2`. That is a recorded wish for second order, and
0.7.0 gave first order with a line in a broker's log.

Applying the other two weights needs the source's gradients in latitude and longitude. CDO takes them by index, on
logically rectangular grids only, and `conservative2` already gives second order on any grid. So such a map is refused
wherever it is new: in a new run, an edit, or a guest. A stored run goes on, since its manual promised first order, and its
results are conservative. The planner was the obvious single place for the refusal, but it plans stored runs again after an
edit or an upgrade, and would have stranded them.

## Cells that are inferred from centres

The suspicion was that a tripolar fold puts them half a cell off. Published grids were read with their own corners and
without, and the areas of their sea cells compared:

| Grid | Sea cells | Off by over 5% | The worst | All the sea |
| --- | --- | --- | --- | --- |
| MOM6, 0.5° | 269,496 | 102 | 50% | 2e-6 |
| NEMO, 1° | 65,183 | 0 | 0.4% | 7e-7 |
| ORCA2 | 16,431 | 5 | 11% | 3e-6 |

The fold is right: MOM6's last row is within 0.015%. Its 102 cells lie in the two rows where the cap begins, and the height
of a row falls to a third. That is no fault of the reader, since centres do not fix corners: rows that are alternately low
and high have the same centres as equal rows, as a test in `tests/grids/test_files_cf.py` shows. A refusal would shut out
CMIP files that have no bounds, which is ordinary use. The manual now says where the error arises.
