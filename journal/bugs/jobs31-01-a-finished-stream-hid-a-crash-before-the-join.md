# One finished stream hid a crash before the join

`jobs31/01`

**Found by** an independent tester (a model) of the fixes to jobs.

**How it showed.** A piped model with an output that is put once gave 0 half way. So did one that lacked only its last
checkpoint.

**Cause.** The fix of `tools30/01` asked for steps left in every stream, since a program may leave one alone.

**Fix.** A checkpoint that is due counts too.

**Cost.** None.

**Test.** `test_a_model_that_lacks_only_its_last_checkpoint_must_join_again`, in `tests/launch/test_hidden_exits.py`.
