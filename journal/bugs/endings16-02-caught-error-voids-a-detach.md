# A caught error voids `detach_on_close`

`endings16/02`

**Found by** an independent tester (a model).

**How it showed.** A reader caught one `UsageError` at its start, and ended well. Its producer then failed with `PeerLost`.

**Open.** Forgetting the error at the next good get was rejected. A Fortran model may make several gets before it looks at their statuses, and would then lose its reads.

**Test.** `tests/known_issues/test_detaches_and_exits.py`.
