# A merged temperature was blended as a direction

`values43/01`

**Found by** an independent tester (a model) of the fixes to merged directions and CDO's history.

**How it showed.** A land part gave the waves' direction and a field in degC by the same expr, `0*x`. The merged
temperature was 7.37 for 7.5, with no error. No release had this.

**Cause.** The fix of [`values41/05`](values41-05-small-misses-of-directions.md) listed a part's unnamed directions by their
sources, so that the list would fit every version of its fields. But fields may share a source, and "degC" begins as "degree" does.

**Fix.** They are listed by name.

**Cost.** None.

**Test.** `test_a_parts_other_field_of_the_same_expr_is_no_direction`, in tests/runs/test_directions.py. Seen to fail without the fix.
