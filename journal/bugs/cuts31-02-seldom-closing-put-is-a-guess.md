# A put after the loop was saved as a true one at `run.end`

`cuts31/02`

**Found by** an independent tester (a model) of the fixes to cuts, detaches and guests.

**How it showed.** A model got before it put, and made a put after its loop, if due, but before its last checkpoint. After
`run.end` was raised, its reader got that put's stale values.

**Cause.** The fix of `record22/02` made a seldom put due at the end even without `--for`, where the missing get was not
heeded. An output as frequent as the checkpoints had that hole before.

**Fix.** A seldom put is due at the end only under `--for`. With or without that, no such put is due if the get that usually
comes first does not exist. If it exists and is left out, the put is marked as a guess, as one `ahead` already was.

**Cost.** A model that puts seldom, at its step's end, needs `ahead = true` for `run.end` to be raised, as in 0.6.0.

**Test.** The two `test_a_guess_at_the_runs_end_*` in `tests/runs/test_closing_puts.py`.
