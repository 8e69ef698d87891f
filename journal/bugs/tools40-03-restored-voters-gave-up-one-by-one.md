# Restored voters gave up their disks one by one, on a leftover's word

`tools40/03`

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** Two seats had moved since a backup. After the restore, one machine of the later job was left, and the seeds started 25 s apart.
Two of them put their members' disks aside, and no coordinator ever came.

**Cause.** A voter with no quorum for 20 s yielded to a later seating in which it had no seat. The second fix of
[voters/16](voters-16-a-leftover-voter-undid-a-restore.md) had ended that only for one whose seat would stay.

**Fix.** It no longer yields, since that could help no quorum. The coordinator's word, or `recover`'s, still retires it. A voter that the later
seating seats anew does yield, or `recover` would count its old disk as that seat's. So the hang now needs two voters that each lost a seat
and were given another, between the backup and the restore.

**Cost.** A replaced voter that comes back keeps its member running until there is a coordinator.

**Test.** `test_restored_voters_that_come_one_by_one_keep_their_disks_beside_a_leftover`, in tests/launch/test_seats_change_hands.py, and
`test_a_voter_that_would_have_no_seat_yields_to_no_silence` in tests/cluster/test_seating.py. Both were seen to fail without the fix. The test before
the latter had pinned the yielding, and now has a voter that is seated anew.
What is left is the last expected failure in tests/known_issues/test_voters.py. Without processes, it shows that two of the three restored voters yield.
The hang that follows from that was found by reading, and has not been run.
