# After an edit, a merge's unnamed part was blended plainly again

`values43/02`

**Found by** an independent tester (a model) of the fixes to merged directions and CDO's history.

**How it showed.** An edit dropped a merged direction, or gave it another source. In a lagged read or an open mean of
earlier puts, the part with no standard name then made 185 of 350 and 20.

**Cause.** Only today's fields were searched for what another part calls a direction.

**Fix.** Those of all versions are, under the names by which they are served, which are the same in every part. A coupling of
one version has them under that version's names.

**Cost.** Such a part sends its three more planes until the earlier version goes.

**Test.** `test_an_unnamed_parts_earlier_puts_stay_directions_after_an_edit`, in tests/runs/test_directions.py. Seen to fail
without the fix.
