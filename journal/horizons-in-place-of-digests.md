# Horizons in place of digests

**Problem.** Outside a scheduler's job, 0.7.0 kept puts in memory, but wrote each put's digest to both holders' disks before anyone saw it.
A rank without checkpoints also had both disks note each get. A trial that left those writes out took the whole job's step from 111 ms to 63,
and `exchange small` from 7.1 ms to 3.0. So the writes were over 40% of a step. They also took a native writer, a second connection from each
rank to near, a record at the coordinator of which disk lagged, and three protocol rules.

The digests did two things after a power cut. They bounded which reads had to be marked as repeated. And they let a lost step's replay be
compared, so that no reader could hold one version while the run went on with another.

**Decision.** Record how far each reader may have read, and not what each producer put.
[Rules 18 and 25](../protocol/README.md#starting-again) give the details, and [the manual](../docs/python.md#reads-that-a-power-cut-takes) the three choices.

## What was weighed

| Question | Choice | Why not the other way |
| --- | --- | --- |
| Where a horizon is stored | A small file of its own on each holder | An entry in the shard's log syncs the whole shard. A reader that shares a broker with a model would then write that model's pieces at each get |
| Who checks it | Far, which already confirms each get. Its native grant now has a last time | A number in the rank needs a message to renew it, and a check in the usual get |
| When a `"fail"` reader's horizon rises | Once its rows have come, by a call to near | At the start of the get, the sync would overlap the wait for the rows, as it did in 0.7.0. But a get that waits for a put would then be refused though it had read nothing (`early_horizon`) |
| How a refusal lasts | It is worked out anew from two stored facts: the reader's horizon with its generation, and each source's losses | The plan was to store the verdict, and to give no credit before that. But a producer has `max_behind` steps of credit before its readers are heard, and its replay then hides the gap (`by_present_puts`) |
| A slow disk | It is waited for, until its shard moves | 0.7.0 did without it after a second, which needed the coordinator's record of lag. A horizon that runs ahead has at least 16 reads of slack instead |
| Where a `"fail"` reader begins after a power cut | At the cursor on disk, with marks up to its horizon | The plan moved it to the horizon, so that only one read is marked. But its own unsynced output is lost in the same cut, and a model without checkpoints must read from 0 to replay. Only one marked read may never have been got |
| Guests | Only `"prevent"` waits | A power cut that takes steps drops every guest, so `"fail"` needs no record |
| A folder that 0.7.0 left by a power cut | Its digests are read once, at the shard's first start, and its lost steps are compared as before | Turning them into horizons would refuse an archiver that 0.7.0 would have let go on. The launcher cannot convert them, since it may not see every machine's disk |

The last row keeps `ShardState.lost` and its comparison, which only such folders fill. If one of the two digest files is missing, the other may have
lagged, and the record of that is gone. Its readers without checkpoints are then refused.

## What the model found

`protocol/horizon.m` has two sources that never restart to the same bits, means, lags, a rewind, and disks that are full or lost.

The first design held with one bad disk, and gave a step two versions with two. If neither disk has a shard's horizons, its readers may have
read anything. I compared that only with the loss of the same power cut, on the guess that earlier losses had been judged already. But the record of an earlier
refusal can be lost with the horizons. Now every loss since the reader's last known get counts (`earlier_losses_judged`).

A rewind at first looked like a reason to forget losses. It is not: the producer may replay other values and take a checkpoint while its reader
is refused, and a rewind to that cut keeps both versions (`rewind_forgives`). So the error names the time to go back to.

## What it costs

Outside a job, on 32 idle cores with one local disk. Medians of three runs, with their range, in ms. No model takes checkpoints.
Both columns have the native usual calls, so the difference is this change alone.

| | With digests | With horizons |
| --- | --- | --- |
| `whole_job --steps 48`, all `"fail"` | 190 (173–231) | 214 (191–247) |
| The same, all `"accept"` but the archiver, which has `"prevent"` | | 65 (53–68) |
| `exchange small --steps 200`, p50, `"fail"` | 8.3 (7.3–8.8) | 8.5 (8.2–8.5) |
| The same with `"accept"` | | 2.9 (2.8–3.3) |

In another sandbox, the whole job took 50 ms (50–52) with `--accept`, and 53 (52–55) with `--recover together`. That is 0.94 times, and the aim was at most 1.1.
So `"prevent"` seems to add up to 18 ms to a step, though the two were not timed in turns. These 48 steps have one read of the archiver's.

**`"fail"` in every model is no faster than the digests were, and takes about four times as long as `"accept"`.** I had expected it to gain from the puts. But its sync now begins
only when the rows have come, each get makes one more call that near's Python answers, and the get is no longer native: 960 native calls a step, against 2,830.
Ranks and brokers each use over twice the processor time that they do with `"accept"`. Nothing was tried to lessen that. The first things to try are a native get that makes the call, and
one answer for all of a shard's ranks. Models that take checkpoints pay none of it.

## Not done

- In a job, puts are still synced, and a reader without checkpoints still has each get in its shard's log, whatever its `lost_reads`.
- A synced shard that comes back from an old copy, which no mark shows to be old, records no loss. That is the limit in `docs/known-issues.md`.
- A `"fail"` or `"prevent"` get took the general path, and waited for a stuck disk. [Both have since changed](the-default-reader.md).

## A reader with checkpoints could begin past a lost step

Such a reader is never refused, because it goes back to its checkpoint. But nothing made it go back. Its cursor may outlast its sources' puts: its own
shard lives on when another loses both holders, or was synced for another rank's close. `next_time` then gave the read after the lost steps, and the
archiver, which begins there, kept four files of the old history beside one of the new, with no error. The digests had caught that at the producer.

| Option | Why not |
| --- | --- |
| Have the archiver `"prevent"` even with checkpoints | It mends one program, and not a model that begins at `next_time` or at its own newest restart file |
| Refuse it, as `"fail"` does | Its reads are still kept, so it needs no rewind |
| Set its cursor back | Credit follows the cursor, and a cursor never goes back for a restart. A life that died while it read again would be past the loss once more |
| **Judge where a life begins** | Chosen. It stores nothing new |

A life that would begin past its checkpoint, after reads of an earlier generation, asks its sources for their losses. If one lies between the two, `next_time`
gives the first read from `restart_time`, and a later first get raises. The next complete checkpoint ends that. Until then, a plain restart also goes back that far.

That rule had only scripted tests at first. Its model, `protocol/reread.m`, then showed a hole in 260 states (`doubt_unreached`). A reader gets a step, and its
machine dies before far hears of the note. The source then loses that step. The reader's own shard has forgotten nothing else, so it counted the read as not made,
but let a life begin just after it, from a restart file of its own. The simulator showed the same wrong value. A read that far has confirmed now counts as reached.

`python -m tests.simulator --resuming` has readers begin at `restart_time`, at `next_time` or after their last get. Without the rule, 5 of 80 seeds keep a lost step.
With it, none of 300 does.
