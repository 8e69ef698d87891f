# Checkpoints off the models' path

**Problem.** With every sync slowed by 0.25 s, a step with a checkpoint took 8.0 syncs longer than a usual one. That is with two
components of four ranks on four brokers, and the records in SQLite. Each figure is the median of one run's three checkpoints, on an
overloaded host. A log of the syncs showed that each writer needs two, and that whoever just misses a write waits for two writes.

## The plain call

| Change, each on top of the last | Syncs added to the step |
| --- | --- |
| None | 8.0 |
| A shard's write waits for its last rank, for up to a sixteenth of the last write's time; and no record vouches for it | 4.1 |
| The coordinator gathers its answers likewise | 2.2 to 2.3, in four runs |

The call itself still waits for three: one on the holders, and two in SQLite. The step gains from hiding other ranks' digests behind
them. A job's first checkpoint adds 6 to 8, since it makes the shard's file, and no write has been timed yet.

So the aim of under three is met by the default's step, and missed by the call. Under `recover = "together"` there are no digests to
hide, and the step misses it too. One run each, on an overloaded host:

| | The call: fastest rank | Slowest rank | Added to the step | A job's first call, slowest rank |
| --- | --- | --- | --- | --- |
| `alone` | 1.1 | 3.3 | 2.3 | 8.2 |
| `together` | 1.0 | 3.3 | 3.3 | 9.2 |
| `together`, with `wait=False` | 0 | 0.2 at most | 0.09 | 0.02 |

The vouching record tells rot from a torn write. For a checkpoint the coordinator does that already: it does not use a disk that lacks a
complete checkpoint. Shards whose puts are synced keep the record.

A wrong guess: the first gathering at the coordinator gained nothing. The batch's ordinary timer rang first, and empty batches were timed.

Considered, and not built:

- **Only a shard's last rank waits for the disks.** The others would return with nothing on disk, against the manual.
- **Answer before SQLite's index is synced.** That saves one, but a shared file system that drops the page would undo a complete checkpoint.
- **Sync SQLite's log and its index at once.** The commit would be published before either. If the log's sync then failed, the index
  would name pages that the log lacks, where today the commit is rolled back.
- **Write the records and the shards at once.** A checkpoint would need a state between begun and complete, and recovery for it.

## Without waiting

The rank's progress thread hears the holders' answer, and tells the coordinator. The messages are those of the plain call, so the
protocol is unchanged. Having the near holder tell the coordinator would need new rules for failover. It would help only a model that
holds Python's lock for long.

The call waits for nothing, but the put that follows at once is served by Python, beside others that native threads serve. Their digests
then took turns where they could have shared a write. Six runs each:

| Change | Syncs added to the step |
| --- | --- |
| Neither | 1.0 to 2.0 |
| A note joins the entry that the writer has not begun (four runs) | 0.02 to 1.0 |
| The writer reads its offers between two writes | 0.02 to 0.97 |
| Both | 0.02 to 0.07 |

A rank also gave up its offer after 0.09 s, and far then had the digest written again. On this disk a usual step took two or three syncs.
With 0.59 s it takes two, and a stuck disk costs half a second more, once.
