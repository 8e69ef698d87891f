# A guest archiver that has finished keeps an abandoned history (open)

`cuts21/07`

**Found by** an independent tester (a model) of the fixes to cuts and rewinds.

**How it showed.** It read up to `run.end`, and gave 0. The producer then crashed before its last checkpoint, and the
run went back.

**Cause.** A guest's close is final, and nothing starts a guest again.

**Fix.** None was tried. In a run that rewinds by itself, such a guest could stay until the run has stopped. An archiver
in the run file does not have this bug.

**Cost.** None yet.

**Test.** `test_a_guest_archiver_that_has_finished_keeps_no_abandoned_day`, in
`tests/known_issues/test_after_the_last_cut.py`.
