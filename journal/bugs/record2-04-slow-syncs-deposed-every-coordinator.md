# Slow syncs deposed every coordinator

`record2/04`

**Found by** an independent tester (a model) who checked a record of requests.

**How it showed.** With the voters' syncs at 0.65 s, 45 short steps did not finish in 160 s.

**Cause.** The pulse went through the slow store, and the other voters waited a fixed 1.2 s for it.

**Fix.** A voter that has stood for election waits four times as long as that took, for the next ten minutes, and at
most a quarter of `timeouts.lost`.

**Cost.** After a slow election, a frozen coordinator is replaced later. One that exits is replaced as soon as before.

**Test.** `test_a_seed_that_has_found_the_store_slow_gives_the_coordinator_longer`, in
tests/cluster/test_seats_and_stops.py.
