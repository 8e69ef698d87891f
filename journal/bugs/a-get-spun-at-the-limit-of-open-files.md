# A get spun for ever at the limit of open files

`core6/05`

**Found by** an independent tester (a model) of the core.

**How it showed.** A rank with an output and a direct input used a whole core in a get, and ignored its timeout.

**Cause.** A consumer had dialled it, and `accept` failed, which leaves the listener readable. The get looks at its
sockets until none is ready.

**Fix.** The listener is edge-triggered. That consumer is served by the holders.

**Cost.** None.

**Test.** `test_a_rank_at_its_limit_of_open_files_is_served_by_its_holders` in `tests/runs/test_limits_and_threads.py`.
