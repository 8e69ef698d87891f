# A rewind left the abandoned files of a renamed input

`archive/09`

**Found by** an independent tester (a model) of the archiver, forcing and recordings.

**How it showed.** They stayed, unmarked, beside the true ones.

**Cause.** Only present inputs heeded rewinds.

**Fix.** Before it joins, a rank takes back the files of every input of its run that is no longer written, by their time bounds. **Still open:** a
folder that the archiver leaves just after the rewind keeps them. No fix was tried: a cloned run has its original's identity, and would take back the
original's files. tests/known_issues/test_archives_and_viewers.py shows it.

**Cost.** 0.6.0 did not note whether a file holds the put at its end, so its guest's file that ends at the cut moves too (archive21/01).

**Test.** `test_a_rewind_takes_back_the_files_of_an_input_that_is_then_renamed` in tests/apps/test_archive_follows_the_present_history.py.
