# A moment without descriptors left a shard stuck

`specs/07`

**Found by** an independent tester (a model), working from the specifications of system calls.

**How it showed.** A broker was at its limit of open files as it was given a shard. The epoch never became ready.

**Cause.** The stand-in for a failed dial opened a socket itself. That raised in `Replica.place`, and nothing began the
transfer again.

**Fix.** `FailedDial` has no socket. An epoch whose beginning raises `OSError` or `MemoryError` is given up after a
second.

**Cost.** None.

**Test.** `tests/runs/test_dial_without_descriptors.py`, and `test_an_epoch_that_cannot_begin_is_followed_by_another`.
