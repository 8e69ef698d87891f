# A job without a first coordinator, or a holder after a power cut, did not ask for a next one

`K34`

**Found by** a model that listed the known bugs from this journal.

**How it showed.** The manual said that such a job does not end. It did, after (1 + restarts) times `lost`, but with 1.

**Cause.** The supervisor passed its question's `Timeout` or `PeerLost` on as a failure.

**Fix.** Both give 75. `K28`, a job that was said to hang if all brokers die after the last close, did not show under
`--share` either, and has a test beside this one.

**Cost.** None.

**Test.** `test_a_job_that_never_has_a_coordinator_ends`, in `tests/launch/test_every_shared_job_ends.py`.
