# After a power cut, an input that is not read holds nobody

`core3/09`, `core5/01`, `last4/02`, `last4/03`, `leads/10`

**Found by** an independent tester (a model) of the core.

**How it showed.** With copies in memory, a rank read only one of its two inputs after a power cut. The other's producer
went 40 steps ahead, with a `max_behind` of 4.

**Cause.** A cursor that a power cut may have set back is taken to be at the rank's latest call, until the input's first
get.

**Fix.** The guess stays, since a rank that will resume the input later from its own record makes the same calls as one
that never will. But it now has an exact bound: no read was made whose puts were not. The digests on disk show which puts
there were, and each producer shard tells its consumers (`SubscribeCursorsReply`). Where they are not known to be whole,
as in a run of 0.4.0 or after two bad disks, the guess still stops at [the last read at which the rank may begin](a-power-cut-forgets-which-reads-were-made.md).

**Cost.** One message for each pair of shards, in each epoch.

**Test.** `tests/runs/test_credit_after_a_power_cut.py`. `test_a_model_may_resume_its_inputs_at_different_times` guards the
recovery. The models leave out power cuts of cursors, so none was changed.

**What failed.** Two fixes were built and undone. Taking the cursor to be at the life's first get gave a false
`Deadlock` to a model that first read its month's field again (`core5/01`). Taking the latest of the inputs' first gets
did so if it read two months (`last4/02`).

The bound failed that guard at first, and the author had not run it. Its set-up cut the power at t=0 and then resumed at 200,
past nineteen reads that had never been put. It now makes them before the cut. A model that does skip reads that it never
made, of several inputs of one producer, may now get `Deadlock` after a power cut.
A second reader (a model) found that 0.4.0 never allowed such a skip, and that the new guard fails under both undone fixes.

An independent tester (a model) then got a false `Deadlock` from the bound (`disks7/08`): the whole digests of a second power
cut passed for those of a first that had none. The bound now needs the digests of every cut.
