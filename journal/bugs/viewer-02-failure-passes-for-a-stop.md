# A component's page did not tell of the crash that ended it

`viewer/02`

**Found by** an independent tester (a model) of the viewer's page, in Chromium.

**How it showed.** "The viewer was told to stop".

**Cause.** The supervisor noted the failure only after it had ended the viewer.

**Fix.** It posts a notice in the run's folder first, which the viewer shows as it goes.

**Cost.** None.

**Test.** `test_a_component_names_the_rank_whose_crash_ends_it` in tests/apps/test_viewer_tells_how_a_job_ended.py.
