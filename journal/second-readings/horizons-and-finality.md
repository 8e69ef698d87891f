# Second reading: horizons, and nothing final on unsynced puts

| Change | Verdict |
| --- | --- |
| The referee notes a join's vouch as the join is sent | Sound. It excuses only puts before the component's complete checkpoint, which no later life repeats, so it does not matter whether that join arrives |
| `test_both_holders_lost.py`: "a differing replay is refused" became "a reader with checkpoints gets only the replay" | Weaker than the promise, since its reader began at `restart_time` by its own choice. One that began at `next_time` kept the lost steps. [That is fixed](../horizons-in-place-of-digests.md#a-reader-with-checkpoints-could-begin-past-a-lost-step), and tested there |
| `test_skips_after_a_power_cut.py`: stuck and broken disks now meet an `"accept"` reader | As strict for the new rule 2, under which a `"fail"` get waits |
| `test_half_slow_disks.py`: the producer in memory has its own test | Stricter: both disks are slow, and no put may wait |

No chaos reader had the default `lost_reads`. `--gauge` adds one. The checker allows it `DataLost` only before its first get after a power cut, and for a put
that it had asked for. It also demands that error wherever a producer found a step unsaved that the gauge had read.

These closes ended well with real processes: after the producer's crash or in a job without it, with the coordinator killed or frozen, during and after `down`,
before the producer had joined, and by a refused reader, a dropped guest and a detached rank. If both holders of a finished producer are dead, a reader's close
raises `NotSaved`, although that producer's own close had synced its steps. That is outside the faults that are survived.

## The mutation of old disks

`trust_any_disk` no longer showed a breach, since the demand for a rewind now notices such disks too. Its test removes both rules, and asserts the same
with and without them. A second reader found that as strict.

## The referee and a budget's rank 0

The referee now allows a budget's rank 0 `EndOfStream` once any producer rank is closing, and not only one that overlaps its cells. That is what
[the manual](../../docs/methods.md) says: rank 0 gets all of `sent`, so it needs every producer rank. Other ranks and inputs are judged as before, and no
seed, limit or workload changed. The old check was wrong, and the new one is as strict as the promise.

## Both holders are killed under supervisors

`make promises` held in 22 of 23 runs, and `make model` in all 333 cases. The run that failed was `tests.chaos.supervised --seed 883913 --faults 4 --shares 6 --pairs`.
Its viewer is a plain reader without checkpoints. It had read a step whose two copies were then lost, so it was refused, as the default `lost_reads` demands.
That workload's viewer now accepts lost steps, as the real one does, and the same seed then held. A second reader found the other checks unchanged.

The failure also showed a fault that is open. The policy takes `DataLost` for blameless, so it restarted the refused reader and its producers until `--restarts`, which was 1,000 there.
It should end the job at once, with the error's remedy. No test with real processes has a default reader beside the loss of two holders.
