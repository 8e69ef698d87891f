# A first get may skip the get that was under way (open)

`reads31/under-way`

**Found by** the developer (a model) of the fix of `K11`, by reading. It is shown in the simulator only.

**How it showed.** A reader without checkpoints is killed while it waits for the read at 1, whose step is not yet put. Its next life's
`next_time` is 1, but it may begin at 2 with no error, whether copies are synced or in memory. If it dies idle, that is refused.

Promise 3 says that a restarted rank cannot skip a read. But `docs/python.md` allows "the last read that it asked for, or the next",
so the two disagree. A reader that begins at `next_time` misses nothing.

**Cause.** `Cursor.ask` moves `reach` past a read as soon as it is asked for, though it may never be delivered.

**Fix.** None has been tried. A get that may have returned has to stay passable, for a reader that goes on from its own record.
This one cannot have returned.

**Test.** `tests/known_issues/test_gets_under_way.py`, expected to fail.
