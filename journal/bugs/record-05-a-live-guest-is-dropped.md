# A live guest was dropped

`record/05`, `known/04`

**Found by** the independent testers (models) of the record of clients' calls, and of the known faults.

**How it showed.** In a cycle of waits, if its name sorted first. Or at once on a short cut of its network, if it had
caught a `Deadlock` before.

**Cause.** The guest of any root cause that was due was dropped, and a deadlock is due at once. So is a rank that left
on a passed-on error, which a rank announces at each failed wait.

**Fix.** A deadlock drops nobody, and what a guest has said of a failed wait does not shorten its time. The simulator's
allowance for that is gone.

**Cost.** A guest that dies of a failed wait holds its producers for `lost`.

**Test.** `tests/runs/test_waits_on_fresh_evidence.py`, its first two tests.
