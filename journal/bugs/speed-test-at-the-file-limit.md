# A speed test raised in a broker at its limit of open files

**Found by** a model that tested the disks' fixes.

**Cause.** The network's counters are read from a file, which could not be opened. The test went unanswered.

**Fix.** It then counts only its own echoes. If it cannot dial either, it reports that nothing has moved.

**Cost.** Such a broker may pass for slow, and give up the copies that it holds for others.

**Test.** `test_a_broker_at_its_limit_of_open_files_answers_a_speed_test`, in `tests/cluster/test_starved_brokers.py`.
