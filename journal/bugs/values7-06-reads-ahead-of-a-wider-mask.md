# A rank read ahead of a mask that was about to widen

`values7/06`, `values7/07`

**Found by** an independent tester (a model) of the fixes to values and files.

**How it showed.** A rank over new ice got it as missing for most of a job that exited with 0. If it also put, its ranks stopped at
different steps, and no carryover could be made.

**Cause.** The fix of `user/02` assumed that readers wait for the stand-in. A rank with no sources waits for nobody.

**Fix.** In a later job of `gridlink run`, every `join` returns only once the stand-ins that mask cells have joined. Waiting in the first get
would leave a model with no checkpoints half way through a step. A wait for ranks without sources alone would miss a merge's part.

**Cost.** In those jobs a rank that joins sooner than the stand-in waits for it there, and not in its first get.

**Left.** Programs that are started by hand, or by `--share`, do not wait.

**Test.** The two tests of a model in `tests/bindings/test_spreading_ice.py`.
