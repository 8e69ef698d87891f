# A broker stamps its disk in the old place of a folder that has just moved (open)

**Found by** a run of the archive's tests under load, in which `test_a_run_folder_that_is_moved_is_not_made_anew_for_the_archive` failed once.

**How it shows.** A live run's folder is renamed. `data/b0/stamp.json`, and nothing else, then appears in its old place. The brokers leave as they should.

**Cause, by what was left.** Writing the stamp makes any folders that are missing. Why b0 wrote it just then is not known.

**Not tried.** It was found after the last change of the source.

**Test.** None that shows it each time. That test passed six runs of six afterwards.
