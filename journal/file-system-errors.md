# An error from the file system proves nothing

## The problem

Independent testing put a FUSE file system under a run and had it fail every request for a moment.

- 5 ms of `ESTALE` during compaction zeroed both copies of synced steps. One `ESTALE` passed for the folder's removal,
  the path then led nowhere, the read raised `FileNotFoundError`, and compaction copied that as zeros.
- 3 s of it in the last `down`: the brokers left without writing, and the supervisor exited with 0.
- A folder on tmpfs counted as a disk.
- Three seeds with empty disks began a new run at t=0, and refused the five machines that had the old one.

Going through every handler found more: an unreadable ack mark was passed over, an edit took an unreadable blob for a
damaged one, the archiver refused its folder for good after a failed read, and under `--share` a machine that had not
asked for the last stop exited with 0 though nothing could be written (statuses 1, 1, 1, 0).

## The options

| For | Tried or considered | Outcome |
| --- | --- | --- |
| Absence | Dropping `ESTALE` from the list of errors that mean removal | Not enough. An unmounted file system gives `ENOENT`, and on NFS a true removal does make the descriptor stale |
| | The folder is where it was last seen, until two looks 0.1 s apart agree and what remains of its path is on the old device | Chosen |
| `glob`, `exists` | A function at each of about 50 calls of `glob` | The next call would be written without it |
| | `StrictPath`, which every path under a run, an archive or a recording inherits | Chosen. Python 3.11 hides only `EACCES` in `glob`; later ones hide more |
| Compaction | Zeros after two failed reads | Still removes the only file that may have the bytes |
| | Failing the write | One rotten blob would make the disk count as failing |
| | Checking each digest, and leaving a file that fails where it is | Chosen. It costs a hash of what is moved, not measured |
| Launchers | Catching `OSError` around the supervisor's loop | Its steps cannot be repeated: an exit that was collected would be forgotten |
| | `PatientPath`, which turns an outage into a hang of up to 120 s | Chosen. Hangs were handled already. Ranks and brokers have deadlines, and do not use it |
| New seeds | Refusing once a machine with the old run enlists | Alone it is a race: the seeds' ranks may have begun by then |
| | Also waiting for every share's machine before a new run's first launch | Chosen. Without `--share` nobody knows how many machines there are, so only the refusal applies |

A run says that it is disposable in its run file. There is a variable too, for test suites and benchmarks, which have
hundreds of run files.

## Wrong guesses

- The simulator's disk could already fail reads, so a new fault seemed needless. With half of all calls failing, 9 of 20
  seeds broke the bound on files: a failed removal was never tried again. None does now.
- The wait for every machine at first held every new Slurm run, whose first node has no share.
- Killing all four brokers after every rank had closed was meant to test the exit status. The job hangs instead, as it
  does in 0.5.0. [It no longer does](bugs/k34-waits-for-a-first-coordinator.md).

## What its tester found

| Fault | Fix |
| --- | --- |
| All brokers died after the last close and before the last exit. `run` revived them and gave 0, with none of three puts saved. `--share` hung | The coordinator answers such an exit, and a machine's finish, with `DataLost` |
| Someone's `down` failed, the next job began, and the first job's `run` gave 0 | A `down` that succeeds says so in the `stopped` file, which the next job only renames |
| After a rewind, one failed read made the archiver delete a month's sound totals | It reads the file before it judges it |
| The roll call gave a late machine `lost` × (1 + restarts), where 0.5.0 gave its ranks `stalled` | It waits for `stalled` |

Nine chains of jobs, a rewind and an edit were run while libc's file calls failed at random with `ESTALE`, `EIO`, `EDQUOT` or `EACCES`. Commands
failed and were repeated, and every archive came out right. The third fault took a directed trial.

A machine that never comes to a new run is not replaced by a spare. 0.5.0 did not replace it either.

**A failed write emptied the coordinator's records.** Under load, `failures/13` stalled in three of five runs, with every broker refused and
the terms counted from 1 again. SQLite keeps the length of its log in a mapped `-shm` file that it never syncs. When a process opened that file
while writes failed, FUSE dropped the dirty page, and SQLite believed the old one. `down` then gave 0, and no job could resume.
The worker now syncs that file before it answers a commit, which is one more sync for each. A rollback journal has no such file, but
needs more syncs still, and its readers block its writer.
