# The viewer logged a new job as losses, and ringed a cell that had recovered

`viewer/03`

**Found by** an independent tester (a model), in a browser.

**How it showed.** An ordinary job logged "Broker b2 was lost, and has restarted". The first alarm's ring never went.

**Cause.** A status may be taken while the new job's brokers are still enlisting, and list the others with their old
processes. An alarm had no end.

**Fix.** The brokers have started anew when none of the old processes is up, whatever the generation. One that was down
has only restarted, and a rank that was absent has not. An alarm notes when its cell recovered, and is ringed until
then.

**Cost.** None.

**Test.** `tests/apps/test_viewer_is_truthful.py`, `test_a_new_job_is_not_logged_as_losses`, and in Chromium
`test_an_alarms_ring_goes_when_its_cell_has_recovered`.
