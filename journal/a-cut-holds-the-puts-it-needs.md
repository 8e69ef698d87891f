# A cut holds the puts that earlier gets need

**The problem.** A reader that interpolates uses the put after its own time, so a cut has to keep that put. 0.6.0 did so
for nearly every `between` reader, and deferred the producer's checkpoint until the put. Independent testers (models)
showed what followed. A chain served day 31 as day 35 (`cuts/01`), or yesterday's flux (`cuts/17`). A checkpoint returned
with nothing saved. And a power cut could take a put that had been read before the cut.

**The rule.** A cut holds the puts that earlier gets need, and counts once they are on two disks.

- Only `"linear"` and `"next"` with no lag have their output put ahead.
- Far syncs the put ahead of a cut before anyone sees it. Near then tells the coordinator, which keeps one number for each
  component, `put_through`. In a run that rewinds by itself, no later time is a cut.
- A closing put that a longer job might not have made is refused under `--for`. At `run.end` it is the only put of its
  time, so it is saved and marked. If the end is raised, a repeat that differs is refused.

| Other option | Verdict |
| --- | --- |
| Refuse each `--for` that does not end at a put | Tried. It refused emulators that know their next state, and did not mend `cuts/17` |
| Let the next job's put take the closing put's place | No. Readers have used the first, so the step would have two versions |
| Refuse every put that follows a get of its own time | Too strict. A lagged get exists at the job's end, and the model can make it |
| Raise `ReplayMismatch` for the repeat of a marked put | No. The run would rewind, and after a rewind a repeat may differ |
| Decide for each cut, from the order of the calls, whether its put is kept | Not built. It would spare users `ahead = true`. But `boundary` would differ by cut and rank in rewinds, copies and edits, and a mean may have folded the put |
| Fail a job whenever `put_through` is short at its exit | No. After a change of coordinator the report may only be late. So near also reports that its ranks have closed |

**Cost.** One more sync for each cut and such output, and far's native threads answer only every other put of that
output. A stored output stays put ahead, so its cuts open whole.

A model may put before its checkpoint although its readers all hold or lag. Its put at the job's end is still accepted,
but a rewind forgets it. If the model does not make that put again after a restart, it needs `ahead = true`, and the
error says so.

**Checked by** `protocol/ahead.m`, `tests/runs/test_closing_puts.py` and `tests/runs/test_put_ahead_of_a_cut.py`.
