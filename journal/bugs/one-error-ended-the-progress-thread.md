# One passing error ended a rank's progress thread

`core6/08`

**Found by** an independent tester (a model) of the core, and by its record of clients' calls.

**How it showed.** An idle guest was at its limit of open files for four seconds of a failover. At the next failover it
passed for dead, and lost three steps. Puts and gets could also raise a bare `OSError`.

**Cause.** Looking for brokers lists the run's folder, and nothing caught that error. Nor did anything catch a failure to
map the board.

**Fix.** A folder that cannot be read has no news, and a board that cannot be mapped is done without. The thread treats
any other `OSError` or `MemoryError` as an interrupt, and attaches anew. A call that fails because the rank cannot dial
names the limit.

**Cost.** None.

**Test.** `test_an_idle_rank_follows_a_failover_after_a_passing_fault` and the next, in
`tests/runs/test_limits_and_threads.py`.
