# A guest archiver that has finished keeps an abandoned history

`cuts21/07`

**Found by** an independent tester (a model) of the fixes to cuts and rewinds.

**How it showed.** It read up to `run.end`, and gave 0. The producer then crashed before its last checkpoint, and the
run went back.

**Cause.** A guest's close is final, and nothing starts a guest again.

**Fix.** In a supervised run that rewinds by itself, the guest stays attached until a cut has passed its reads, or the job
has ended. After a rewind it attaches again, as one that is still reading does. It leaves rather than hold a producer
that has joined again.

**Cost.** It exits later, and asks the coordinator twice every half second meanwhile.

**Test.** `test_so_does_one_that_has_made_its_last_read` in `tests/launch/test_rewinds_of_a_job.py`.

**What failed.** Two simpler rules were dropped on paper. Closing first and then watching would leave a gap, since nothing
is kept for a guest that has left. Staying in a run with no supervisor would hang a script that gives `down` after the archiver.

**Once the guest has gone,** `gridlink rewind`, or the job that rewinds, takes its days back (archive/09). The tests are in
`tests/apps/test_archive_that_nobody_goes_on_with.py`.
