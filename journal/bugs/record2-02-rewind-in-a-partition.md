# A rewind did not go round a partition

`record2/02`

**Found by** an independent tester (a model) who checked the record of clients' calls under faults.

**How it showed.** With one link down between two machines, a model's crash ended the run: "The holders of shard m4 have not answered".

**Cause.** Every question of a command to a shard went straight to its holder. Only ranks and brokers used tunnels.

**Fix.** A ping goes ahead of the question. While that is unanswered, the question is repeated through other brokers in turn.

**Cost.** A holder that is too busy to answer a ping may be asked more than once.

**Test.** `tests/simulator/test_commands_in_a_partition.py`. It reads a grid, by the same function that a rewind uses.
