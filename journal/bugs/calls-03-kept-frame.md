# A kept frame took the next step's values

`calls/03`

**Found by** an independent tester (a model) of the client libraries.

**How it showed.** After two gets into one array, the first frame had the second step's values, under its own time and
mask.

**Cause.** The frame's fields were views of `out`.

**Fix.** A frame always has its own values. Where the kernel writes straight into `out`, they are copied back. C and
Fortran never see a frame, and make no copy.

**Cost.** `get(out=)` in Python makes one copy of each field that it names.
With `benchmarks.exchange --out` on 8 + 8 ranks, timed
alternately, p50 was 28.9, 28.7 and 27.0 ms before, and 33.7, 28.5 and 30.0 ms after. A rank grew by 108 MB, from 87.

**Test.** tests/runs/test_values_of_methods.py, `test_a_kept_frame_has_its_own_step_whatever_becomes_of_out`.

**Weighed.** Copying only when a field is asked for, and raising after the next get. That is free, but unsound: the
model may have changed its array meanwhile, with no call that Gridlink sees.
