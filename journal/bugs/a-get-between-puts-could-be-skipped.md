# A restarted rank could skip one get between puts

`K11`

**Found by** an independent tester (a model) of the promises.

**How it showed.** With `next_time` at 2, a get at 3 succeeded, even after an orderly close.

**Cause.** The holders heard of a get only after it had returned, so a new life was always allowed one more.

**Fix.** Such a get tells both holders that it has begun, in place of asking far alone for a confirmation. A new life
may skip only that get, and none after a close.

**Cost.** The answer comes by way of both holders. In a synced run it waits for their disks.

**Test.** `test_a_new_life_cannot_skip_gets`, in `tests/runs/test_fields_between_puts.py`.

**What failed.** The first fix left this one get, and its test left out t=3. That case is back.
