# An associate name for a section moved the wrong cells

`psmile/03`

**Found by** an independent tester (a model) of the OASIS library.

**How it showed.** A put of an array's interior sent its halo, and a get overwrote that.

**Cause.** The arguments were `contiguous`, and gfortran 12 passes an associate name to those unpacked.

**Fix.** No argument from a model is `contiguous`. `sections.f90` copies an array that has gaps.

**Cost.** None for a contiguous array. One with gaps and over four dimensions is refused; OASIS takes three.

**Test.** `test_arrays_with_gaps_move_their_own_cells`, in `tests/oasis/test_habits_of_models.py`. It passes under
OASIS3-MCT 5.2 too.

**What failed.** Passing the array on to an inner routine with a `contiguous` argument crashed the compiler.
