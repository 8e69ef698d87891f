# Nothing final rests on unsynced puts

**Problem.** 0.7.0 wrote each put's digest to two disks before anyone saw the put. So a replay that differed was caught even after a power cut, at
the price of a sync in every step. Without those digests, a lost step can come back with other values, and only a reader that reads it again is
safe. Three things end a reader's chance of that: its checkpoint, its detach, and its close.

0.7.0 synced only a rank's *own* shard at a checkpoint, and nothing at a detach or a close. So after a power cut a producer could
go on from step 0, while its reader restarted from a checkpoint that held the lost steps.

**Decision.** The coordinator holds each of the three until two disks have the puts that the rank has made and read.
[Rule 33](../protocol/README.md#what-is-final) has the details.

## Who asks for the sync

Only the chosen option was built.

| Option | Verdict |
| --- | --- |
| The reader's near holder asks its producers' shards | It runs beside the reader's own sync, and needs no coordinator at a close. But it costs a message for each pair of shards, needs the plan to be loaded, and leaves no record of what was synced |
| Record the checkpoint at once, and complete it when the shards report | `checkpoint()` would return before `restart_time` could rise, and a checkpoint would need a state between taken and complete |
| Every shard syncs at every component's checkpoint | It writes shards that nobody has read |
| **The coordinator holds the request** | One place serves all three calls. Ranks of one component share a round of messages, and a shard that has reached the time is not asked again |

The price is that a close now needs the coordinator, and a reader's checkpoint may wait for one more sync. It waits for none if its producer has
already taken a checkpoint at that time, since near counts that write. With 1,000 machines, `benchmarks.scale_coordinator` counts 2,000 messages for a
checkpoint where 0.7.0 sent 1,000, and 0.31 s of the coordinator's time against 0.14 s. Those are single runs on a busy machine.

## What a sync covers

- **Only puts that exist.** A sync that waited for "all puts before t" would deadlock a detach with a producer that waits for credit (`sync_awaits_puts`).
  So no wait for a disk ever leads to a rank, and the wait graph needed no new kind of edge.
- **What near had when it asked.** The first draft counted what near had when the entry came back from far. But commits overtake the log, so far's
  disk may lack the newest of those (`counted_at_near`).
- **By the log.** A usual put does not raise a shard's log index. Without an entry, a disk from before the sync could pass for the newest.
- **A mean's last put,** and not its first (`window_begun`).

A request names its rank's generation. A rank can outlive a power cut, and its shards would then answer for puts that they have lost (`answer_after_cut`).

A close at first skipped the wait after a failed call, as its detach does. But a model that retries a call in its last step has finished all the same.
A close during an exception skipped it for longer, so that a crash would not be delayed. But such a rank may exit with 0 and count as finished, so every close now waits.

`gridlink detach` waits too, but only after it has taken effect. It is the remedy for a dead reader whose steps fill a disk, so it must not need that disk first.
A power cut before it returns may thus leave a detached reader with a lost step. The command has then not succeeded, and may be given again.

A reader's close asked every source's shard, and so failed if both holders of a finished producer were dead. The coordinator now remembers which lives have closed with
their puts on two disks, and asks no shard that has only those. A new coordinator does not know them, and asks as before.

An exit needs no wait of its own. A power cut already voids every exit of that job, but for a rank whose detach is final, and a job gives 0 only after its stop.

## Disks that have gone back

If one disk is lost and the other is an earlier copy, what is left looks like an earlier power cut. The first idea was to compare each reader's checkpoint
with where its sources go on. That is an inference, and it has false alarms: a producer rank that nobody reads may lag, and a folder of 0.7.0 has
such checkpoints by right. It also says nothing of detaches and closes.

So the coordinator records the log index of each sync that it has relied on, before it answers. A shard that starts behind that index demands a rewind.
A loss of later puts stays unseen, except by [horizons](../protocol/README.md#starting-again). So each unclean start says where every output goes on.

## Checked

- `protocol/final.m`: four configurations hold, in 14 million states, and ten variants fail. One variant first held, since the model's referee used the same wrong bound.
- `tests/simulator/test_finality.py` loses each holder, the coordinator and the connection during a sync.
- `python -m tests.simulator --unclean` ends jobs with one, two or all machines. Its referee knows which puts are final, and finds either wait's removal within a few seeds.
