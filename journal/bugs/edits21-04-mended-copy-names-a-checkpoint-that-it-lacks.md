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

**What was tried for that.** If only a mere reader's disks lack the checkpoint, it can restart there without them, since its shard
holds no steps. That was built ([the patch](../paths/reader-goes-on-past-its-copied-disks.patch)), and such a copy then went on with the
right values. It was not kept, for two reasons that come from reading. The archiver has no restart file whose absence would stop it, and
its files may be as old as its disks, so it could leave out the released days. And every reader's checkpoint would have to count as
proof of its earlier reads, which it is not for an input that was set aside. Today's refusal loses nothing.
