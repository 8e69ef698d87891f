# A checkpoint counted, and the detach before it did not

`cuts/14`

**Found by** an independent tester (a model) of checkpoints, rewinds and chains.

**How it showed.** A model that had detached finished its checkpoint while it was being ended. The run went back to that
cut, fed the model again, and ended in `Deadlock`.

**Cause.** `commit_checkpoint` accepted a life that was being replaced, and `_settle_detaches` did not.

**Fix.** A detach counts whenever the checkpoint after it does.

**Cost.** None.

**Test.** `test_a_detach_counts_with_the_checkpoint_of_a_model_that_is_being_ended`, in
`tests/launch/test_rewinds_of_a_job.py`.
