# A rank read ahead of a mask that was about to widen

`values7/06`, `values7/07`, `values7/08`

**Found by** an independent tester (a model) of the fixes to values and files.

**How it showed.** A rank over new ice got it as missing for most of a job that exited with 0. If it also put, its ranks stopped at
different steps, and no carryover could be made. So did a second stand-in's, of which only one was needed.

**Cause.** The fix of `user/02` assumed that readers wait for the stand-in. A rank with no sources waits for nobody.

**Fix.** In a later job of `gridlink run`, every rank's first put or get waits until the stand-ins that mask cells have joined. A wait in readers'
gets alone would leave a model with no checkpoints half way through a step, and let other producers run apart. A first version waited in `join`,
which is promised to wait for no rank.

Programs that are started by hand, or by `--share`, do not wait. So the stand-in also refuses to widen a mask under reads that it has yet to put.

**Cost.** In those jobs a first put, or a read of a saved step, waits for the stand-in's start too.

**Left.** `status` does not show that wait.

**Test.** The two tests of a model in `tests/bindings/test_spreading_ice.py`, and `test_no_mask_widens_under_reads_that_a_rank_without_sources_has_made`.
