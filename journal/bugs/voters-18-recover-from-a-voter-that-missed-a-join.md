# `recover` from a voter that had missed a join lost a producer's steps

`voters/18`

**Found by** an independent tester (a model) of the coordinator and its voters.

**How it showed.** It succeeded, both holders of the shard were refused, and the producer began again at 0.

**Cause.** The old records were mended piece by piece as brokers came. A shard that they lacked could not be, and ranks
could join meanwhile.

**Fix.** Before the store opens, the voter marks its records as in doubt, and deposes any coordinator. They count as
none until `recover` has merged them with the brokers' copies, as in a rebuild.

**Cost.** `recover` waits for all the job's machines. `--go-back` does without those that hold no shard.

**Test.** `test_a_producer_goes_on_though_the_last_voter_missed`, in
tests/launch/test_recover_keeps_what_brokers_know.py.
