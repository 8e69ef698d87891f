# One commit for both gets

## The problem

`UsualGet` wrote the cursor's fields and sent its notes itself, to spare calls. So the commit of a read was in two places.
[The profile](where-the-step-goes.md) also blames the put's 44 or so Python calls. What is a handful of calls worth?

## What was tried

The figures are the ranks' processor time for one step, in ms, with 62 ranks on 2 cores of a busy host. The three versions took turns.

| Change, alone | Three runs | Verdict |
| --- | --- | --- |
| None | 57, 60, 42 | |
| The usual get commits by the cursor's `note`, `passed` and `heed_alarm`, which adds five calls | 55, 51, 39 | Kept, for one rule in one place. No cost shows |
| [The put makes up to five calls fewer](paths/put-with-fewer-calls.patch) | 50, 44, 44 | No. It repeats the acknowledgement's code, for no gain that shows |

The version with more calls beat the first in every turn, so these runs cannot resolve a tenth. Neither change was timed at full size.

`heed_alarm` is apart from `passed`, so that a get into `out` still wakes near only after it has unpinned its read.

The put and the get as one C call each were not built. Their 15–20% is still an estimate.
