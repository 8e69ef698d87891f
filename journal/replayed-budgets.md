# A replay's budget on a grid that repeats cells

**The problem.** A budget counts one copy of a repeated cell: the first that any rank owns. A replay's ranks never meet, so each
guessed which copy the others would count. [Three rounds of guesses](bugs/methods-05-budget-beside-a-halo.md) each mended some
replays and spoilt others, with totals from 0.83 to 1.17 of the true one.

**The rule.** Each rank records its share of `received`, with the number of ranks at that read. If the grid repeats no cell, a
replay still counts its own cells, which is right on any ranks. Otherwise, if the launcher has started as many ranks as were
recorded, each gives the share of its number. If not, rank 0 gives the sum and the others 0. The choice rests only on what all ranks
see alike, so the total is right whatever their halos.

| Option | Why not |
| --- | --- |
| A rank with a recorded rank's cells and halo gives that rank's share | It cannot see whether the others have changed. Alone, with the halo of one of two, it gave 0.83 |
| Record which cells counted, and count those that the rank owns | The counted copy may be a halo in the replay, and is then left out |
| Rank 0 always gives the total | The total is right, but a replay on the recorded ranks would no longer have the run's bits |
| Use the recorded shares on every grid | On other ranks, a grid without repeats would lose its true shares |

A model that gives `rank=` may share its launcher with other programs, so an equal count may be chance. Its cells must then be those of the
recorded rank, or `frame.budget` raises `DataLost`.

**Older recordings** have no shares. A rank counts its own cells if it is alone, or if it owns all copies of each cell that it owns.
Any other gets `DataLost` from `frame.budget`, and its frames as before.

At first that included replays on the recorded ranks, which 0.7.0 got right. But 0.7.0 noted the cells that each rank owned, and two cases follow from those notes with no guess:

- If the noted cells repeat none, as where a model gives its fold as halo, any rank that keeps to them counts its own. No two such ranks can share a cell.
- Otherwise, if the launcher has started as many ranks as there are notes, a rank with a note's cells counts as it did in the run. Any other rank then refuses, even
  one that shares no cell. It may have dropped the copy that counted, and the total would lack that cell.

**Reads from `initial`** wait for no other rank, but their budgets need all ranks' cells. So their shares are written when the model asks
for them, or at its first ordinary read.

**Cost.** One more small synced write in a recorded get that has a budget. A replay looks for repeats in the whole grid once, at its join.

**Test.** tests/runs/test_replayed_budgets.py records eight layouts and replays each on all eight, with and without a launcher.
