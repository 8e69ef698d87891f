# Restarts of a reader between puts (open)

**Found by** the simulator: 4 of 1,266 seeds with `--harsh --between`. None of 1,133 without `--between` failed.
No cause is known, and the referee has not been ruled out.

| Seed | How it shows |
| --- | --- |
| 7500227 | A reader restarts at its checkpoint, t=6, and gets `StepReleased`. The oldest read kept is at t=8 |
| 7500478, 7500544 | A reader without checkpoints is told to go on two or three gets before its next |
| 7700091 | A reader keeps getting `PeerLost`, after its producer's `join` has failed with `NotSaved` |

**Test.** `tests/known_issues/test_between_restarts.py`. Seed 7500478 passes since a get gained a sync, perhaps only by its timing.
