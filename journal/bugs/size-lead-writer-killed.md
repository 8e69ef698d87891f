# A broker that was still writing could be killed

**Found by** an independent tester (a model) of full-size and long runs, by reading. It has not shown in a real run.

**Cause.** A launcher waited for its brokers for 60 s after their folder had last passed its largest size. Once one shard had removed its old
files, another could write for longer than that unseen.

**Fix.** Each copy of a shard is watched by itself. Any change of size would not do: a write to a full disk is tried again without end.

**Cost.** None.

**Test.** `tests/launch/test_writers_are_awaited.py`.
