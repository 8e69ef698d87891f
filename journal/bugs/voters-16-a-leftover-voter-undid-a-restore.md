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

**A second fix.** One restored voter that was alone with the leftover for those 20 s still followed it, and then convinced the
others. That was wrongly thought to be the same, byte for byte, as a voter that has missed a job. But a newcomer votes only
once both voters that stay have the new seating on disk. So one that would stay gains no quorum by yielding, and now never
does. It follows the other that stays, the coordinator, or `recover`.

Its cost is a wait after two faults at once: one voter has a disk from before a move, and the other that stayed is away. Its log says so.
Two leftover voters are a quorum: see [voters/21](voters-21-two-leftover-voters-undid-a-restore.md).
The same test covers it, with `test_a_voter_that_never_heard_of_a_move_can_be_recovered_from`.
