# A dropped field takes all of a staying viewer's snapshots with it

`viewer/04`

**Found by** an independent tester (a model) of the viewer's page, in 0.6.0.

**How it showed.** The next job lacked one field, and the earlier maps of the others left the page. They also go when the viewer
restarts. That is no bug: the manual says that they are kept in memory.

**Cause.** `Site.present` begins an empty history whenever the catalogue differs at all.

**Fix.** A new catalogue takes over the pictures and alarms of each field that is listed alike in both, on the same map.

**Cost.** None.

**Test.** `test_snapshots_stay_when_the_next_job_changes_other_fields`, in Chromium, in
tests/apps/test_viewer_across_jobs_and_pauses.py.
