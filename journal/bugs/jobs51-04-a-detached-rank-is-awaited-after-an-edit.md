# After an edit, a reader's ranks wait for a sibling that has detached (open)

`jobs51/04`. **Found by** an independent tester (a model) of Slurm jobs. 0.6.0 has it too.

**How it shows.** One rank of a reader detaches in a job, and does not join the next. That works from job to job. But after an edit of `method`, a branch or `--redecompose`, its
siblings' gets raise `PeerStalled`: "it waits for air rank 1, which has not joined". The job gives 1.

**Cause.** Inferred, not traced: the new schedule wants every rank's cells, whether it has detached or not. The detach itself is kept.

**Fix.** None was tried. It was found too late for a change of the schedule to be tested.

**Since 0.8.0** a job starts such a rank once more after an edit, and [fails at once if it does not join](../finished-is-a-record.md). The wait is left to ranks that are started by hand.

**Remedy.** Let the rank join and close, and run the job again. Tried after such a failure, with an edit: the sibling made every read, once.

**Test.** An expected failure, in tests/known_issues/test_detached_ranks_after_an_edit.py.
