# An archiver's rank exited with 0, since one that waited in another folder passed for ended

**Found by** a whole run of the tests, in which `test_the_ranks_are_refused_though_one_folder_had_them_all_and_no_read_is_lost` failed once. The test was right.

**How it showed.** Two ranks had shared an `--out` in one job, and had one each in the next. The rank in the old folder archived nothing, said nothing, and exited with 0.

**Cause.** [The earlier fix](archiver-without-a-shared-folder.md) disbelieved the old position of a rank with no sign only if `status` showed it as `running`. One whose first get
had yet to return is `waiting`, so its last job's "ended" was believed.

**Fix.** No position is believed of a rank that is in this job and has left no sign. As before, only a running one is refused.

**Cost.** None.

**Test.** `test_a_rank_that_waits_elsewhere_has_not_ended_as_it_did_here_in_the_last_job`, in `tests/apps/test_archive_without_a_shared_folder.py`, which holds back that rank's
half of the ocean. It was seen to fail without the fix. Starting one rank later, by 21 delays, never showed it.
