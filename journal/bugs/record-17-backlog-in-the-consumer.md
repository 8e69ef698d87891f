# A slow consumer kept its backlog in its own memory

`record/17`

**Found by** an independent tester (a model).

**How it showed.** An archiver with `max_behind = 400` grew by one step for each that it was behind.

**Cause.** Packets were bounded only by `max_behind`.

**Fix.** A rank keeps five reads of an input, or more while they fit in 32 MiB. The holders deliver the rest.

**Cost.** A consumer that is further behind reads by the longer way, and the dropped packets were sent in vain. Nothing
changes at the default `max_behind`.

**Test.** `tests/runs/test_backlogs_in_memory.py`.
