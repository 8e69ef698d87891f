# Closed links kept their memory

`size/01`

**Found by** an independent tester (a model) of full-size and long runs.

**How it showed.** A process that attached, read 33 MB and closed grew by 0.9 GB in 30 rounds.

**Cause.** A link's parts refer to each other, and Python's collector goes by the count of objects.

**Fix.** Making a link collects those that the process has ended since the last, unless it has turned the collector off. Emptying each part
by hand was rejected, since any new part could bring the bug back.

**Cost.** One full collection for each further `join` or `attach` of a process. The last closed link still waits for the collector.

**Test.** `tests/runs/test_pages_go_back.py`: `test_closed_links_do_not_pile_up`.

**What failed.** At first a closed link's thread kept it for another second, if it woke before `close` had let go of the lock.
