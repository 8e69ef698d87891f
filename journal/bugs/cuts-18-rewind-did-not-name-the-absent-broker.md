# `rewind` did not name the broker that it waited for

`cuts/18`

**Found by** an independent tester (a model) of checkpoints and rewinds.

**How it showed.** After a power cut, with one machine missing: "The holders of shard m1 have not answered".

**Cause.** The command ignored the placement's `awaits`.

**Fix.** The error names the broker, and `drain --lost`. It cannot go on unasked, since that broker may have the only
sound copy.

**Cost.** None known.

**Test.** `test_a_rewind_names_the_broker_that_a_shard_waits_for`, in tests/launch/test_jobs_are_told_apart.py.
