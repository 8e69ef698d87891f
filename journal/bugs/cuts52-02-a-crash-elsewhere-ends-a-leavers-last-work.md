# A crash elsewhere ends a detached rank's last work, and the job gives 0

`cuts52/02`

**Found by** an independent tester (a model) of the fixes to cuts and detaches. 0.6.0 also goes on without the rank.

**How it showed.** A reader's rank had detached, taken a checkpoint and closed, and was still writing its summary. Under `recover = "together"` the producer was killed.
The rewind ended that rank, its next life raised `StepReleased`, and the job gave 0 with half a summary. Under `--share`, the crash of a peer on another machine did the same, under both recoveries.

**Cause.** The supervisor does without a detached rank that finds its reads gone at its first try. Only the crashed group, under the supervisor that saw the crash, counted a try.

**Fix.** The supervisor counts each task's starts since it last gave 0. A life that follows a broken one is no first try, whatever broke it. The job then fails with 1.
The tester's stories now give 1: the producer's crash with and without `--share`, and the peer's on another machine under `"alone"`.

**Cost.** The job also fails if the restart ends such a rank while it is only starting or exiting, before checkpoints have left it behind.

**What 0.7.0 left open.** Once its peers' checkpoints have left the rank behind, the supervisor does without it at any try. A crash after that still ends its last work, and the job gives 0.
By reading, so does a rewind past the last checkpoint of a component whose ranks have all detached, which is not started again.

**Tried.** journal/paths/a-rank-left-behind-must-finish-too.patch asks for a first try there too. The expected failure then passes, and so did four tests of crashes after a rank has left.
But a job whose rank only waits for its peers to end, as in `MPI_Finalize`, then fails after one crash: I saw that, and saw it recover without the patch. By reading, so would any later job
with a crash while that rank is starting. The supervisor cannot tell these from last work. A whole fix would leave a closed, detached rank running through the restart. I had no time for that.

**Ended in 0.8.0.** [Restarts and rewinds spare such a rank](../finished-is-a-record.md), and the count of starts is gone.

**Tests.** tests/runs/test_a_crash_just_after_a_rank_has_left.py, with `--share` and `mpirun` too.
