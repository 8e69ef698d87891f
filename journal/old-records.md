# Records that have gone back

The coordinator's records go back in three ways: a backup is copied over the run, `recover` goes on from a seed that was
away, or two seeds start from old disks. Epochs showed that only if a shard had moved.

Each record of a shard's log now has a `Witnessed`: the generation, history, stop and complete checkpoints that its
broker had heard of. It is written with the state, so a disk never has a release without the checkpoint that allowed it.

| The records lack | In a shared folder | On seeds with their own disks |
| --- | --- | --- |
| A checkpoint | Refused: only a backup does that | Mended from the disks |
| A `down` | Refused | Refused, unless `recover` was run |
| A move | Mended, as before | Mended, now also from running brokers |

## Options

- **Take a checkpoint for complete if every shard has taken it.** It needs no new field. But a rank that joins again
  withdraws its incomplete checkpoints, and the disks do not show that.
- **A file of its own on each broker.** It would be written apart from the shard, so a crash could leave the release
  without the reason.
- **Refuse in every case.** It keeps the disks, but leaves the owner of a run with two lost seeds no way on.
- **Make two seeds wait for the third.** The loss of one seed would then stop every later job.

Disks that 0.4.0 wrote have no witness, and are judged by their epochs alone.
