# Recovering together left the page on abandoned values

`viewer/03`

**Found by** an independent tester (a model) of the viewer's page, in Chromium.

**How it showed.** They stayed under "The viewer has exited".

**Cause.** The viewer was ended before the rewind, and not told why.

**Fix.** The supervisor's notice tells it, and the page says that the latest steps are abandoned. The new viewer has a new key, so the tab cannot
follow it.

**Cost.** None.

**Test.** `test_a_component_says_that_its_map_is_abandoned_when_all_recover_together` in tests/apps/test_viewer_tells_how_a_job_ended.py.
