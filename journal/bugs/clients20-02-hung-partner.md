# Under `gridlink run`, an OASIS model waited for ever

`clients20/02`

**Found by** an independent tester (a model) of the clients and connectors.

**How it showed.** A frozen producer ended nothing, whatever `timeouts.stalled` was.

**Cause.** `PeerStalled` was swallowed, as under a plain `mpirun`.

**Fix.** Under `gridlink run` it ends the model, as it does a native one.

**Cost.** A model that makes no call for 15 minutes needs a longer `timeouts.stalled`, as the manual said.

**Test.** `test_a_wait_for_a_hung_model_ends_at_the_run_files_limit`, in `tests/oasis/test_ends_of_jobs.py`.
