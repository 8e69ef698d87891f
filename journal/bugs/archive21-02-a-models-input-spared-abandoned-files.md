# A model's input of the same name spared a removed input's abandoned files

`archive21/02`

**Found by** an independent tester (a model) of the fixes to the archiver and recordings. 0.6.0 has it too.

**How it showed.** The archiver and the atmosphere both had an input `sea`. After a rewind and a renaming, five
abandoned days and their month stayed.

**Cause.** The fix of archive/09 left alone every name that any component reads.

**Fix.** Only components that have left a sign in this archive count.

**Cost.** None.

**Test.** `test_a_models_input_of_the_same_name_spares_no_abandoned_file` in
tests/apps/test_archive_follows_the_present_history.py.
