# With the files on tape, a branch took a live run's archive

`tools20/08`

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** The branch wrote under the control's names, and the control failed.

**Cause.** Other writers were forgotten whenever no finished file was in sight.

**Fix.** As lab/13: not while their run's folder is in sight.

**Cost.** To give a folder to another run, `.gridlink` must be moved away too.

**Test.** `test_a_branch_is_refused_though_all_finished_files_are_on_tape` in tests/apps/test_archive_fences_replaced_ranks.py.
