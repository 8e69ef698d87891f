# Without a start, tidying away the oldest file shifted the forcing

`parts9/05`

**Found by** an independent tester (a model) of the ready-made components.

**How it showed.** The second job put hour 48's record at 24 hours, and exited with 0.

**Cause.** Time 0 was worked out anew from each job's files.

**Fix.** The stand-in notes it in the run's folder, and once it has put a step refuses files that begin at another time. Going on by the noted time was
rejected: other files with other dates may be meant to count from their own beginning. Removing the note allows that.

**Cost.** That step, for such a change of files.

**Left.** 0.4.0 wrote no note, so the first job after it is not checked. Nor are files with `--cycle`. At first `gridlink branch` did not copy the note
either, as another tester found (`parts10/06`). It now does, which `test_nor_do_they_in_a_branch` shows.

**Tests.** `test_without_a_start_files_that_begin_later_do_not_shift_the_series`, and `test_later_files_do_not_shift_the_series_in_the_first_job_after_0_4_0`.

**Closed.** Saved puts with no note are now refused too, and files with `--cycle` are noted. The new `--origin DATE` states time 0 once, in place of removing the note.
It also lets a chain go on without its oldest files. Test: `test_later_files_go_on_from_the_origin_that_is_stated`.
