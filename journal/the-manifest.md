# One manifest for archives and recordings

**The problem.** 0.7.0 inferred whose files it found from five kinds of notes: writers' entries, signatures, lives, crossings and inode marks.
Archives and recordings each had their own logic, and machines that share no folder a third. Four entries of the README were left. A copy could
take an archive, and abandoned days stayed after a restore, after a move, after a trial by 0.6.0, and on separate machines. Each earlier fix had
moved the fault, since a restored folder and a copy have the same bytes.

**The rule.** A folder moves only the stale files that have its own seal name. Any other stale file refuses the start or the rewind, until
`gridlink adopt`. A model tried every order of starts, crashes, rewinds, copies, restores and moves on three places and three days. It rejected
two simpler designs: a manifest with only the last start, and asking at every new path and every rewind.

| File in `util/outside/` | Job |
| --- | --- |
| `stretches.py` | Which files are stale. It is a pure function, and its test is a table of histories |
| `manifest.py`, `notes.py` | What the archive stores, and what the run's folder does |
| `claims.py` | Who may move them, and the refusals |
| `hold.py` | Taking hold, and moving |

## Where the code differs from the model

| The model | The code | Why |
| --- | --- | --- |
| An entry for each file | One for each *stretch*: the files that one start wrote | A century of days has 36,500 files for each input, but only as many stretches as jobs |
| One holder for an archive | One for each input | Two runs may share a folder if their inputs have other names. They could in 0.7.0 |
| Each write checks the holder under a lock | Each write goes through a [pass](fencing-files.md), which is used only after that check. A new holder removes the old one's passes | A frozen rank would keep the lock, or wake between the check and the write. And a recording's ranks would queue at every get |
| The run lists where an unclean start began | The run's folder notes each archived input's last file | The coordinator does not know a reader's position when it starts. The note is in any backup, so it tells how far that backup had come |
| A recording is like an archive | Its frames move only when the run records there again | A user may rewind a run for another experiment, and still replay the first |

The last stretch grows with every file. Its end is in a second, short file, so the page is written twice in a job. A recording needs no such
file, since the lengths of its tracks tell. The first idea was to leave the last stretch open, and look for files. But the check at a start is
below the code that reads netCDF and Zarr, and totals must go back even when the files are on tape.

Without a shared folder there is no note to trust, since one machine's disk may be old while the run is not. A component needs none: it goes on at its
next read. For a guest the last cut stands in, but only if the seal name has changed. So after all machines are restored from mid-job, `adopt`
may move a few valid days. They are in `rewound/`.

`gridlink rewind` now moves every archive's stale files at once, where 0.7.0 left a present input to its next job. One path then serves writers and visitors.
The moves are noted, so a backup that undoes the rewind still puts the files back.

The fence's turns and `exclusively` used `flock`, which on GPFS reaches no other node. They now use `fcntl`'s locks on open files.
A recording's ranks all want the first turn at once, and turns collide, so they first line up at a lock that nobody waits for beyond 10 s.

## Old archives and recordings

A page is made from the old notes, and is written by whoever first holds the files. Each old stretch is named after the life that wrote it. So a backup from
before the upgrade, which has only the earlier lives' notes, still judges it rightly. One name for all old files would have made every such backup own them all.

0.6.0 noted when a life began, but not which files it wrote. Modification times are the only evidence. They decide only where a life is unknown to the folder, and then the user is asked.
A trial's days may lie in the middle, if that release went on past them. In a Zarr store such records lose their fields, since later ones follow.

A recording by 0.6.0 names only its last life, in `.life`, which was written before that life's first frame. If a track's end has moved to `rewound/` since,
all frames from there on are that life's. They are stale for a folder that does not know it. Three histories leave no such sign. Each has a right twin whose
files differ only in random names and in times, so no refusal could tell them apart:

| The trial's frames stay if | The right use with the same files |
| --- | --- |
| The newer backup has recorded again before the upgrade, so `.life` is known | The older backup was restored for good, and went on |
| A second trial recorded the same values, and so replaced none | The same, followed by a restore of a backup from before its last job |
| The trial only added frames, as the newer backup's job had recorded none | A restore of a backup whose own job recorded them, from before one more job |

One more case is open, though it has a sign. The backup lacks a rewind that the recording has heeded, and a later job than the first after that rewind has recorded.
0.6.0 noted only the number of rewinds. If the page was made before the restore, it has their cuts, and the frames from there on are stale. If not, they stay.

## A month without its totals

Totals may now begin in mid-month, in the same files, so rewinds, spares and changes of ranks needed no new code. At the month's end they are set aside if the first days
were once archived there. Rank 0 looks for those days' files at each job's start and end. A separate tally for the later days was rejected: it needed its own copies at cuts.

## What a second reading changed

| Fault | Cause | Rule now |
| --- | --- | --- |
| A rewind to between two puts moved the valid file of the first, and left a gap. 0.7.0 had kept a component's | A stretch's lag was only 0 or 1 | It is the time from a file's last put to its end, in seconds or months |
| After `adopt` for the wrong backup, the right one did not get its days back | A stopped folder moves files under its last start, which the newer backup has too | A taking stands only in a history that wrote none of its files after that start |
| A backup from mid-job lost the days before its cut, if a guest had been behind | The folder's note of the last file decided alone | Files before the last cut are always valid |
| A guest that came after a backup from mid-job kept all its days, if `adopt` came before the start | "No note" counted only with another seal name, which `adopt` had just replaced | The stretch records whether its writer keeps notes |
| Old files that had heeded one rewind ignored a backup's other one | Rewinds were counted, and not compared | Only the rewinds that both histories share count as heeded |
| After the folder around a run and its archive was renamed, a rewind left a finished guest's days | Only the archive's whole path was noted | Its path from the run's folder is noted too |

## Costs

- One `adopt` if a restore or a move to another file system makes outside files stale, even if those have gone to tape.
- A trial from an older backup now takes back the newer backup's frames even if it would have recorded the same. 0.7.0 kept those that agreed.
- Files that a visitor of 0.7.0 moved do not return if a backup undoes that rewind after the upgrade.
- A page of 5,000 jobs has 430 kB. It takes 3 ms to read or write, and 8 ms to judge. Each rank reads it once, as it joins.
- Only local disks were tried.
