# Two leftover voters undid a restore in silence

`voters/21`

**Found by** the review (by a model) of the second fix of [voters/16](voters-16-a-leftover-voter-undid-a-restore.md).

**How it showed.** A job gave two seats to new machines. The three folders of a backup from before it were restored, and all five
machines were started, two of the restored ones over 10 s late. The leftovers filled each restored disk from theirs. The run went on from
the undone job, with no error.

**Cause.** To two voters with a quorum, each restored one is only an old disk. Nobody counted them.

**Fix.** A newcomer has a member's disk only once both voters that stay have its seating. So of an earlier seating, one voter may have missed
the end, and one more may have an old disk, which is the one fault that must be survived. Three prove a restore. A voter that starts with such
a disk counts those that greet it with an earlier seating. At three, if a coordinator has confirmed the later job, it exits with an error that
names the folders and both remedies. Only a voter that *starts* with its disk counts, since during a move all three still have the old seating.
If the restored voters have their quorum first, the restore stands, as before. Seats move as before, so `protocol/seats.m` is unchanged.

**Cost.** None in a run that was not restored. The backup has to be restored again.

**What stays open.** A rank that joins before the third restored voter has come goes on from the undone job, until the leftovers exit. If that
voter never comes, so does the run. No rule can prevent it: the disks and messages are then those of a run in which one machine was replaced
and came back, a second was drained, and the third has an old disk. That run must go on by itself, from its later job.

| Idea | Why not |
| --- | --- |
| Let two restored voters win | In that other run they would undo a job that nobody wanted undone |
| Refuse at two | That other run would stop after one fault |
| Wait for every seed if one is behind | It only moves the limit, and meanwhile two that are behind get a quorum and win |
| Tell a restored folder by its inode | The old disk of that other run was restored too, and `rsync` keeps the inode |

**Test.** `test_two_voters_of_an_undone_job_leave_once_the_restore_is_plain`, in tests/launch/test_seats_change_hands.py, which was seen to
fail without the fix, and `test_only_three_earlier_voters_prove_a_restore` in tests/cluster/test_seating.py. The rest has an expected failure in
tests/known_issues/test_voters.py.

**Later.** `adopt --restored` now [marks the restored voters](../restored-disks.md#leftover-voters-undid-a-restore). An unmarked restore stays a documented limit.
