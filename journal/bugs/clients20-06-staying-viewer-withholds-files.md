# A viewer that stayed withheld the restart files

`clients20/06`

**Found by** an independent tester (a model) of the clients and connectors.

**How it showed.** The next job began from the old files, and the viewer's end wrote over newer ones.

**Cause.** They were published only when the supervisor returned, and nothing kept two jobs in one folder apart.

**Fix.** They are published before the wait for the viewer. A job that has restart files locks its folder until then.

**Cost.** On a file system without locks, two jobs at once are still not told apart.

**Test.** `test_restart_files_do_not_wait_for_a_viewer_that_stays`,
`test_a_second_job_in_the_folder_is_refused_while_the_first_runs`, in `tests/oasis/test_ends_of_jobs.py`.
