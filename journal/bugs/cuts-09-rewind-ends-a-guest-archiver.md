# A rewind ended a guest archiver with status 0

`cuts/09`

**Found by** an independent tester (a model) of checkpoints, rewinds and chains.

**How it showed.** Its archive kept days of the abandoned history, and lacked all later ones.

**Cause.** A rewind detached every guest, and the archiver took `RunStopped` for the job's end.

**Fix.** A rewind keeps guests, as consumers without checkpoints. The archiver and the viewer attach again, which also
takes the abandoned files back.

**Cost.** A guest that does not return holds its producers for `lost`.

**Test.** `test_a_guest_archiver_goes_back_with_the_run`, in `tests/launch/test_rewinds_of_a_job.py`.
