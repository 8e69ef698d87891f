# A replay's budget counted repeated cells twice

`clients6/02`

**Found by** an independent tester (a model) of the clients.

**How it showed.** With own corners, and cyclic columns on another rank than their originals, `received` was a sixth too large.

**Cause.** Only the brokers find repeats across ranks.

**Fix.** A replay finds them in the corners that all the ranks have recorded.

**Left.** Recordings of 0.4.0 have no corners. A read from an `initial` file has the same fault in the run, in both `sent` and `received`: it is answered
before the other ranks have joined, and no fix was tried.

**Cost.** Each such rank reads the whole grid once.

**Test.** `tests/runs/test_recording_of_own_corners.py`.
