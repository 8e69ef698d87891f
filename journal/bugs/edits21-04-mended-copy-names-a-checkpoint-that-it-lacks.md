# Mending gave a copy's records a checkpoint that its steps lacked

`edits21/04`

**Found by** an independent tester (a model) of the fixes to edits and backups.

**How it showed.** The disk that was copied last had heard of one model's next checkpoint. Every start raised
`DataLost`. 0.6.0 failed too.

**Cause.** The fix of `operator/02` put that checkpoint on record, and did not rewind, since it was no cut yet.

**Fix.** That of `edits21/03`. With no cut to go back to, the late disk may have released steps that the earlier
checkpoint needs. It is then moved aside, if the other disks have every shard.

**Cost.** Such a copy goes on without the later steps that only that disk has, and says where it has put it.

**Test.** `test_it_goes_on_from_the_cut_that_its_steps_reach` and
`test_it_does_without_a_disk_that_has_heard_of_a_later_checkpoint` in tests/runs/test_slow_copies_of_a_live_run.py.

**Open.** A copy with no cut is still refused if both disks of a producer's shard are from after a checkpoint that its
reader's shard lacks. The steps before that are then on no disk of the copy.
tests/known_issues/test_what_a_start_refuses.py has the expected failure.
