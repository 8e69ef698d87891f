# The viewer's area mean of 350 and 10 degrees was 180

`values43/04`

**Found by** an independent tester (a model) of the fixes to merged directions and CDO's history.

**How it showed.** In the figures beside the map. The map itself was right.

**Cause.** The viewer took the plain mean of every field.

**Fix.** A direction's is that of its unit vectors, by the archiver's code. If they cancel, the page shows no mean.

**Cost.** A sine and a cosine for each of the viewer's cells of a direction. Not timed.

**Test.** `test_the_mean_of_directions_goes_the_short_way`, in tests/apps/test_viewer_is_truthful.py. Seen to fail without the fix.
