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

**What failed.** That alone left three coordinators in 150 s, but checkpoints took 14 s, 36 s, and then for ever. Each swap was
given up after 3 s, and begun again. A swap now has three times as long as the last one took, up to 20 s, and the script holds:
`test_a_swap_that_slow_disks_have_outlasted_is_given_longer`.

With `--crash` it still failed, with checkpoints of up to 28 s: each write was sent again every 0.2 s. A swap that has been given
longer now waits up to 1.5 s between copies. Both forms then held, once each on a loaded host, with checkpoints of up to 12 s.
Only the script shows this last part.
