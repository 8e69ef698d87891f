# A runoff map in a merge lost its water

`values41/04`

**Found by** an independent tester (a model) of the fixes to directions, merged shares and CDO's history.

**How it showed.** A fifth of the rivers' water arrived, with no error. 0.6.0 delivered all of it.

**Cause.** The fix of `values31/10` knew an interpolation by its method's name, and scaled its rows to shares of area. CESM's
runoff maps conserve, but say "nearest neighbor smoothing".

**Fix.** A map interpolates only if all its rows also sum to 1. Otherwise a row's sum is its fraction, as outside a merge,
and masked sources are no reason to refuse it. No real file of CESM's was tried.

**Cost.** Planning reads such a part's map three more times.

**Test.** `test_a_runoff_map_keeps_its_water_whatever_its_method_is_called`, in tests/plan/test_merges_through_maps.py. Seen
to fail without the fix.
