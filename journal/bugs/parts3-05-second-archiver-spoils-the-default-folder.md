# A second archiver wrote into the first one's default folder

`parts3/05`

**Found by** an independent tester (a model) of the fixes to the archiver, recordings and stand-ins.

**How it showed.** It finished a later draft there, so the first archiver's earlier drafts passed for lost, and both failed. Only
unreleased code had it.

**Cause.** The default folder was taken for an earlier folder of every component, and work in progress does not say whose it is.

**Fix.** A folder that a component has not noted is looked at only if no other component has a like input of that name, and no
guest has noted it. One that such a component has noted is never looked at. Folders inside the run's are noted by their place
in it, so a moved run still finds them. Refusing every change of `--out` while days are half written was considered, but it
needs the same knowledge of whose drafts they are.

**Cost.** With such a second reader, drafts that 0.4.0 left in the default folder are not found from another `--out`, and the job
fails and names them.

**Test.** `test_another_archivers_drafts_are_left_to_it` in `tests/apps/test_archive_changes_folder.py`.
