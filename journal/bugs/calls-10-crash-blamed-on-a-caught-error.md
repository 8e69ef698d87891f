# A crash was blamed on an error that had been caught

`calls/10`

**Found by** an independent tester (a model) of the client libraries.

**How it showed.** The ocean caught `PeerLost`, and was killed later. Its reader failed at once, naming the ocean's feed.

**Cause.** A rank tells its holders of each failed wait, in case it leaves by `MPI_Abort`. They trusted that however old it was.

**Fix.** Such a cause lapses if the process lives 2 s longer. One from `abort(error)`, a `with` block or an uncaught exception stands.

**Cost.** If a model catches the error and takes longer to leave, later waits get `PeerLost` after `lost`, without the first cause.

**Test.** `tests/simulator/test_polls_meet_errors.py`: `test_a_death_is_put_down_to_a_failed_call_only_if_it_follows_at_once`.
