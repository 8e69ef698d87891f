# A leftover voter undid a restore

`voters/16`

**Found by** an independent tester (a model) of the coordinator and its voters.

**How it showed.** A backup was restored, beside a machine that had been given a seat later. The run went on from the
abandoned job.

**Cause.** Voters obeyed any later seating of their run.

**Fix.** A voter with records takes hearsay only if it has no quorum after 20 s, or from a fellow voter that stays too.
The coordinator's word undoes hearsay.

**Cost.** A voter that alone knows of a change may wait 20 s for the others.

**Test.** `test_a_voter_of_an_undone_job_does_not_undo_the_restore`, in tests/launch/test_seats_change_hands.py.

One restored voter that is alone with the leftover for those 20 s still follows it. That is, byte for byte, a voter that
has missed a job.

**That case is still open.** The other two restored voters then follow too, and the model restarts from the undone job's
checkpoint. No fix was tried. tests/known_issues/test_clones_and_leftovers.py shows it.
