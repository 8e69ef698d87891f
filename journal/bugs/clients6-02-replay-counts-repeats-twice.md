# A replay's budget counted repeated cells twice

`clients6/02`

**Found by** an independent tester (a model) of the clients.

**How it showed.** With own corners, and cyclic columns on another rank than their originals, `received` was a sixth too large.

**Cause.** Only the brokers find repeats across ranks.

**Fix.** A replay finds them in the corners that all the ranks have recorded.

A read from an `initial` file had the same fault in the run. It is answered before the other ranks have joined, so its budget is now worked out
when it is first asked for, from their registrations. Waiting in the get was rejected, as it would hold up programs that ask for no budget, and
so was taking the areas from the plan, which needs the producer too.

**Recordings by 0.4.0** have no corners, so a replayed rank cannot tell a cell which another rank repeats from one of its own. Unless it has
all the recorded cells, `frame.budget` raises `DataLost`. The frames still replay.

**Cost.** Each such rank reads the whole grid once. The budget of such an `initial` read waits for the component's other ranks, and needs the brokers.

**Test.** `tests/runs/test_recording_of_own_corners.py`.
