# When a copy may be given up

Five bugs lost saved steps in the same way: something short of proof counted as proof that a copy was gone or damaged,
and the copy was then erased. This is the audit that followed, of every place that erases a copy, counts a broker as
gone, or takes an error for damage.

The rule: **only a wrong digest, or a missing or short file, is damage. Only the operator, or a new life under the same
name, ends the wait for a disk.**

## What erases a copy

| Place | When | Verdict |
| --- | --- | --- |
| `Replica.place` | The shard is active on two other brokers | Sound once those two have every blob. They could lack one after a transfer from a damaged source, which now begins only when no other disk is away |
| `ShardStore._write` | A snapshot is on disk, so older files go | Sound. It also removed a log that could not be read at the start. Such a log now holds the shard up, unless another whole copy replaces it |
| `Batch._read` | Writes zeros for a blob that it cannot copy to a new file | Was wrong: `np.fromfile` gives a short array on `EIO`. A read error now fails the write |
| `ShardStore._evict_checked` | Drops memory once the disk's copy has been read back | Sound: after any failure the memory stays |
| `TimeReducer._fold` | Replaces pieces by their total | Was wrong: any error gave an empty total. Now only damage on both holders does |
| `Joiner._fill` | Does without a blob | Was wrong twice: the source answered "none" on a read error, and a lender's closed connection counted as "none" |
| `Donor`, in a rollback | Goes back to the checkpoints | Sound, but it used a damaged disk while the other holder was dead and its disk unseen |
| `EtcdSupervisor._rejoin` | Two other members have the records | Was wrong for a copy of the run: see `launch/10` |

## What counts a broker as gone

| Place | Evidence | Verdict |
| --- | --- | --- |
| `Membership.tick`, `suspect` | Silence | Sound: it only starts a new epoch from a holder that answers |
| `Membership.vacancy` | Silence, for 4 s or a tenth of `lost` | Was wrong: the spare ends a life that may only be cut off. `can_replace` now guards it |
| `Generations.inquire` | A free lock, or an ended Slurm job | Proves that memory is gone. `Placer._sources` took it for the disk too |
| `Namesakes` | A new life under the name, and 1.5 s of silence | The operator's act, and the documented remedy for a lost machine |
| `Membership.give_up` | `drain --lost` | The operator's word |
| `caught_up` | A disk shows a later epoch than the records | Sound: it only stops trusting memory |

## What took an error for damage

`FolderDisk.read` (short on `EIO`), `FolderDisk.files` (`glob` hides a folder that cannot be listed), `_File._read` (a
record that cannot be read passed for the torn end of the log), `ShardStore._disk_reader`, `send_blobs`,
`TimeReducer._fold`, and `Registry._blame`, which recorded a broker's trouble as the component's fault for good. All now
let the error through, or try again.

## Options

**For a read error.** Treating it as damage, but reversibly, was the first idea: go on without the blob, and fetch it
later. It fails because a failing disk also makes its broker unfit, so the shard leaves it and the only copy is erased.
So a transfer waits for the read. A sector that stays bad, with no other copy, then stops its shard, and `status` names
the disk. The job also asks the partner at once, so one bad disk costs only a pause. At first a holder marked itself as
damaged as soon as the partner had none. Random read errors in the simulator showed that a loss just then made the shard
wait for the operator, so the mark now takes 5 s of failures.

**For a log that cannot be read at the start.** Refusing to start is simple, but one bad sector would then keep a machine
out of the run. The broker starts, reports the shard as `UNREAD`, and keeps trying. A synced shard does without it after half
of `lost` if the other holder's disk is sound: see `copies2/04`.

**For spares.** "The other holder is alive" is not enough, since that one may be silent and not yet noticed. The shard
must have moved. A move takes about a second and a spare waits four, so one lost machine is replaced as soon as before,
unless its backlog is large.

## What remains

A file that is missing for a moment, as when a mount drops, counts as damaged. Nothing is erased for that unless the
other copy is lost too and the shard then moves.
