# The page showed a rewound run as finished

`viewer/01`

**Found by** an independent tester (a model) of the viewer's page, in Chromium.

**How it showed.** Every abandoned step was there, until the next job.

**Cause.** A stopped run was judged by its last status alone.

**Fix.** The viewer also reads the stored records whenever they change. Where the folder has none, as with etcd, it still learns of the rewind only
when brokers are up.

**Cost.** None.

**Test.** `test_a_rewind_of_a_finished_run_takes_its_steps_off_the_page` in tests/apps/test_viewer_tells_how_a_job_ended.py.
