# A first get could skip the get that was under way

`reads31/under-way`. Ended for readers without checkpoints by [a later rule](../a-first-get-begins-at-next-time.md).

**Found by** the developer (a model) of the fix of `K11`, by reading. It is shown in the simulator only.

**How it showed.** A reader without checkpoints was killed while it waited for the read at 1, whose step was not yet put. Its next life's
`next_time` was 1, but it could begin at 2 with no error, whether copies were synced or in memory. If it died idle, that was refused.

**Cause.** `Cursor.ask` moves `reach` past a read as soon as it is asked for, though it may never be delivered.

**Fix.** A life may begin past a read only if an earlier one may have got it, or a checkpoint shows it made. The holders knew that already
(`Cursor.offered`, which marks repeats): near withdraws a read that the rank's closed word does not show. `protocol/get.m` was changed first.
It finds the skip without the rule, and with it refuses no life that knows where it stopped.

**What was left.** If the rank's machine is lost with it, or has no broker, nobody sees its word. Far then knows only that the get began.

| Ways, not built | Why not |
| --- | --- |
| Refuse the next read in every doubt | A reader that did get the frame, and says so from its own record, would be refused after an ordinary crash |
| Ask far again once the frame is there | A round trip in each late get, and a sync where gets are traced. The machine can still die between that answer and the return |
| Ask the producers whether the step was put | They know only what is put now. It helps only if the step is still missing when the rank is back |

The last message of a get always precedes its return, so some doubt must remain. Only a reader that itself asks to begin past `next_time` can meet it.

**Cost.** None.

**Test.** `tests/simulator/test_gets_under_way.py`, seen to fail without the fix.
