# A replay's budget counted repeated cells twice

`clients6/02`

**Found by** an independent tester (a model) of the clients.

**How it showed.** With own corners, and cyclic columns on another rank than their originals, `received` was a sixth too large.

**Cause.** Only the brokers find repeats across ranks.

**Fix.** A replay finds them in the corners that all the ranks have recorded.

A read from an `initial` file had the same fault in the run. It is answered before the other ranks have joined, so its budget is now worked out
when it is first asked for, from their registrations. Waiting in the get was rejected, as it would hold up programs that ask for no budget, and
so was taking the areas from the plan, which needs the producer too.

**Left.** Recordings of 0.4.0 have no corners, and a replayed rank runs alone. So nothing that it can see tells a cell which another rank repeats
from one of its own, and no rule can be exact. A refusal would meet every such recording with a budget, though most have no repeats and replay rightly.

**Cost.** Each such rank reads the whole grid once. The budget of such an `initial` read waits for the component's other ranks, and needs the brokers.

**Test.** `tests/runs/test_recording_of_own_corners.py`.
What is left has an expected failure in `tests/known_issues/test_recordings.py`, which hides the corners from the replay.
