# After a rewind, a checkpoint asked for a get from before the cut

**Found by** a tester's checker of clients' records, on a new seed.

**How it showed.** A model read between puts every 4 days, and took checkpoints every 2. After a rewind to day 66, its
checkpoint of day 68 raised `UsageError`, for want of the get of day 64. Every later job failed alike.

**Cause.** Until a life's first get, `ModelCursor.made_before` went by the put that it would need next.

**Fix.** It also counts the gets before the model's restart.

Another seed showed its twin, as did `cuts21/12`. The first get after the cut fell on the next put, and was refused for skipping the put before.
`Cursor.rewind` now lets a life begin at either.

**Cost.** None.

**Test.** The last two in `tests/runs/test_closing_puts.py`.
