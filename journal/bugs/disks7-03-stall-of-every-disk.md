# A long stall of every disk fails a put that is kept in memory

`disks7/03`. Open.

**Found by** an independent tester (a model) of the second fix of `known/12`, which caused it.

**How it shows.** All data folders are on one file system, which stands still for over `lost`. Puts raise `NotSaved`, and gets `PeerLost`.
Nothing is lost, and the calls can be made again.

**Cause.** Far does not answer while neither disk has the digest, and the rank counts that as silence.

**Weighed, and not built.** To let the put go is `known/12` again, which is worse: a stall and then a killed job would give two versions
of a step in silence. To hold it without limit, as for a slow consumer, needs far to reassure the rank, and the diagnosis to know such a wait.

**Test.** `tests/known_issues/test_disks.py`.

**A wrong guess.** The test first made one put, which returned: a move of the shard lets the waiting put through. That is safe, since no file
of an earlier epoch passes for whole. The test that puts wait had the same race, and now makes ten.
