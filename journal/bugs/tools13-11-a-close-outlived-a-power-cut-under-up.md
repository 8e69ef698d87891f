# With no supervisor, a close outlived a power cut

`tools13/11`, the rest of `connectors/08` and `experiments/09`

**Found by** an independent tester (a model) of the operator's tools, in a random walk.

**How it showed.** A model and the archiver closed, and the machine was rebooted with no `down`. After `gridlink up` the
model started 3 s before the archiver, and was not held. Ten of twelve days were in no file, and all exited with 0.

**Cause.** A cold start of a synced run raises no fence, so that ranks which lived on can go on. Only a supervisor said
that a new job had begun.

**Fix.** A shard that enters a new generation forgets the closes of components that no supervisor speaks for.

| Option | Verdict |
| --- | --- |
| `up` speaks as a supervisor does | No. It misses `gridlink broker`, and every later close would wait for an exit that nobody reports |
| An old close counts after `timeouts.lost` | No. A consumer that starts later still loses its steps in silence |
| Forget only consumers' closes | No. A reader that starts first gets `EndOfStream`, and closes anew |
| **Forget them as `down` does** | Built |

**Cost.** The one for which [closes](../closes.md) first rejected this. If all brokers die and the job goes on with no
supervisor, a rank that had finished is waited for. The wait names it, and ends when it joins and closes again.
The models in protocol/ have no cold start with closes, and were not changed.

**Test.** `tests/runs/test_closes_before_a_power_cut.py`.

## What its tester found

- **`core14/01`, caused by the first fix,** which asked of each component whether it was supervised. Under `gridlink run`,
  whose brokers had all died and been revived, a finished reader with no `command` was waited for. Closes are now forgotten
  only in a run with no supervisor at all. A supervisor's next job voids those of every component.
- **`core14/02`, missed by it.** A `gridlink run` job ended in a power cut, and the next began with `up`. Such an `up` now says
  that a job begins, for the components that had a supervisor.
- **`core14/07`, reopened by the fix of `core14/01`.** A model that was started by hand joined before the new supervisor had
  spoken, and passed the old close of a reader with no `command`. Such a close now waits for `lost`, as a supervised one does.

Three cases were left, in which nothing said that a job begins: `gridlink broker` without `--share`, a removed `run.lock`, and a reader
whose `command` had been taken out (`failures/12`). None loses a step now that [only a detach ends a
subscription](../only-a-detach-ends-a-subscription.md). In them, a producer's old close could still give a reader `EndOfStream` after `lost`,
until [jobs/15](jobs-15-an-old-close-ended-a-stream.md) was fixed.
