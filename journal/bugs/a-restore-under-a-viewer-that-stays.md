# After a restore, a viewer that stayed failed every job

**Found by** an independent tester (a model) of archives, as a lead, and repeated by a developer (a model).

**How it showed.** The run's folder was deleted and restored while `gridlink view --stay --port N` outlived its job. Each later job failed with
"Address already in use". When the old supervisor was ended, it exited with 1 and a missing file's name.

**Cause.** The next job asks the old supervisor to leave through a file in the folder, but that one follows the folder that it had, even once it is gone.

**Fix.** It also leaves when another run's folder has taken the name. If its own is gone, it notes no progress there.

**Cost.** The old viewer's history goes at the restore, and also when its folder is moved and a new run takes the name.

**Test.** `test_the_next_job_takes_over_from_a_viewer_of_the_run_file_that_stays`. Its cases with a restore were seen to fail without the fix.
