# A model with no checkpoint at the run's end passed for crashed

`jobs32/01`, caused by the fix of `jobs31/01`.

**Found by** an independent tester (a model) of the fixes to jobs.

**How it showed.** A model that checkpoints at the top of its loop made every put, and closed. Its job failed if a script turned its status 99
into 0. So did a later job, in which the script found its work done.

**Cause.** A checkpoint at `run.end` counted as work that was left, though nothing asks for one there.

**Fix.** At the run's very end, none is due from a rank that has closed, or whose last life was an earlier job's. At the end of a `--for` job
it still is. The first form of the fix looked only at the close, which a new job forgets.

**Cost.** A rank that is killed in its very last checkpoint, and whose next job hides a crash before the join, passes as finished. All its steps are saved.

**Test.** `test_a_model_need_take_no_checkpoint_at_the_runs_end`, in tests/launch/test_hidden_exits.py.
