# Fencing a replaced rank out of an archive or a recording

**The problem.** Brokers refuse a rank's earlier life, but files do not. A rank that froze inside a get, and woke after it was replaced, cut a Zarr store
short (archive/20), spoilt a month's totals (archive/27), and put an abandoned frame into a recording (clients20/08).

| Option | Why not |
| --- | --- |
| Ask the run before each write | The freeze may come between the answer and the write |
| Write under an exclusive lock | The frozen process holds it. The shared lock that there was already hung a run so (tools20/04) |
| Commit by renaming out of a folder that the next life clears | It is sound, but covers only what is written that way. Moves to `rewound/`, unlinks and links would each need their own |
| **Name every file by way of a folder that the next life removes** | Chosen |

Only the last was built. The path `PASS/../../../sea.zarr` resolves only while PASS exists, so one removal fences every call. Three things needed care.

- Making a folder's parents would make the pass again. The path's class refuses that.
- An old life may wake before it has a pass, or find its pass gone because the archive was moved. It makes its own, lists its rivals, and asks the run
  only then, so it never removes a later life's. It need not ask at its first opening if all rivals are older, which is every usual start.
- A descriptor outlives the pass. The archive publishes by renaming, but a recording writes in place. So a recording marks the file that it has open, and the
  successor replaces that file by a copy.

A first plan had every rank that joins remove all passes, as it does all drafts. It was dropped before it was built: to a living rank, a lost pass
looks like an empty folder, and it might remember that.

**Left.** It was tested on local disks only. An NFS client may remember a removed folder for as long as it caches attributes.
