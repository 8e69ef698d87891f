# Bases: writing over a log of puts without a sync

**Problem.** With [logs of puts](rings.md), no put in a job waits for a sync. Yet the whole job's step took 163 ms, against 52 outside a job and YAC's 56.
Both holders synced their state every dozen steps, so that old files could be written over.

All times are of `python -m benchmarks.whole_job --in-job --accept`, on 32 cores with 128 GiB and one local disk, unless a row says otherwise. Processor time is the sum over all ranks and brokers, for one step.

## Where the time went

One run each, on one machine. The last four are unsafe, and only show a floor.

| Form | Step, ms | Processor time, ms | Waiting for the disk, core-ms | To the disk, MiB a step | Most dirty pages, GiB |
| --- | --- | --- | --- | --- | --- |
| Outside a job | 54 | 1,667 | 1 | 0 | 0.9 |
| A sync every 12 steps | 174 | 3,472 | 1,469 | 201 | 16.1 |
| Every round trip, but no write | 56 | 1,680 | 6 | 14 | 0 |
| One file of 24 steps, written over, with no sync | 66 | 2,051 | 3 | 7 | 8.9 |
| One of 4 steps | 75 | 2,241 | 11 | 43 | 2.4 |
| Only appending, with no sync | 249 | 3,260 | 2,894 | 231 | 17.7 |

The host held the run with 4 steps back, and its first 36 steps took 68 ms. So there were two causes.

- **The sync.** It wrote the state's pieces again. Between stalls, a step took 93 to 132 ms.
- **Too many dirty pages.** The kernel begins to write back at about 10.6 GiB, and holds writers at about 17. Appending took 54 to 79 ms a step until then, and then 570.
  With the sync, one dozen steps took 611 ms each. All 61 simulated machines share that limit here.

Two guesses were wrong. Near's second round trip costs only a few ms. And a ring that is small enough for the processor's cache is no quicker than one of 24 steps.

## The rule

It is rule 36, and `protocol/bases.m` is its model. The names in brackets are the variants that fail.

1. **Near names the puts that it has taken in, and far orders that into the log.** Any state from that entry on has those puts, on either holder. (`commits_untaken`, `reused_by_own_base`)
2. **At that entry each holder writes a base into its log of puts.** It is the frozen state, and names its pieces by digest. Totals, and pieces over 11 steps old, are written before it. (`piece_left_out`)
3. **Once its base is written, a holder may write over the named puts,** but for the pieces that the base needs. It asks nobody. (`reused_when_asked`, `piece_reused`)
4. **A start from the logs takes the state with the latest entry,** among the source's synced one and both holders' bases that are whole. (`base_unchecked`, `base_unoffered`, `base_preferred`)
5. **A holder syncs instead** after a failed write, while a synced put is under way, or if a feed has more than 16 steps that no disk has. The last it does only every 20 steps.

| Other option | Why not |
| --- | --- |
| Each holder writes bases in its own time, with no entry | Near takes commits in by the batch, so a state with a later entry can have fewer puts. Neither state then has all |
| Wait until both holders have written theirs, as the sync did | It is a round trip for nothing. A holder's files matter only if its kernel lives, and then so does its base |
| Sync less often | The files grow by as much, and reach the limit on dirty pages |
| A ring of slots for each rank (`protocol/unsynced.m`) | It needs credit for slots, and locks. It would write the same bytes |

## The copy that is kept for a checkpoint

A reader with checkpoints has every piece kept, so each must reach both disks. The logs and the shard's own files then wrote each byte put 4.4 times, where 0.7.0 wrote it 3.9 times.

Now each file of puts that ends is synced, and linked into the shard's own files. The next record of the state names its pieces where they lie, and the file is never written over.
Only records that match their digests count. A file under 1 MiB, or of pieces under 32 KiB, is not worth it. Its pieces are written again, and so are all if the link fails.

| `--scale eighth`, bytes that the brokers write for each byte put | |
| --- | --- |
| In a job, with a checkpoint every 48 steps | 2.42 |
| The same outside a job | 1.85 |
| In a job, with `accept` | 2.37, nearly all over cached pages |

## What each change gained

| Change | Alone |
| --- | --- |
| Bases in place of the sync | The step went from 174 ms to 65, 68 and 89. The last was the first run on a fresh machine, and took new pages from its host. Outside a job it was 53 and 60 |
| Files of two steps, and the limit of 11 on a piece's age | At `--scale eighth`, the logs went from 2,330 MiB to 1,300 |
| A spent file is written over under its old name | A rename, with its checks of the folder, took 0.75 ms of a broker's processor time. That was 30 ms for each step of the whole job |
| A writer for each 32 ranks | **No gain was shown.** With 128 ranks to a broker, four writers took 88, 96 and 101 ms, and one took 81 in a single run. The host held all four runs back |

The writers stay because one would copy 55 MB in each step, for 9 ms or more on each holder, while a real node's other cores idle. That is an argument, and no measurement.
`RANKS_A_WRITER` should be timed again on a quiet machine.

## The result

These runs were on a busy host, which held the processors back for 100 to 200 s in each round of five runs. The earlier ones, with bases alone, lost 1 to 39 s.

| Case | Runs, ms | Must | |
| --- | --- | --- | --- |
| In a job, `accept` | 70, 71, 123 | 0.25 of 0.7.0's 422 | Met, at 0.17 |
| | | YAC's 56 | **Missed,** at 1.26. The earlier runs gave 1.21 |
| Outside a job, `accept` | 49, 59 | | |
| In a job, 128 ranks to a broker | 88, 96, 101 | 1.1 of YAC's | **Missed,** at 1.7. One writer and one file of four steps, on a quiet host, gave 70 |
| Outside a job, 128 ranks to a broker | 75 | | It was 54 on the quiet host |
| In a job, the default `"fail"` | 177 | | |
| In a job, a checkpoint every 48 steps | 630, with 2.31 bytes written for each byte put | 3.9 bytes | Met. The step waits for the one disk, which takes 424 MiB for each |
| `exchange small` in a job, p50 | 6.4, 6.7, 6.8 | 0.15 of 0.7.0's 39 to 47 | 0.14 to 0.17, so not shown |

0.7.0 and YAC were not timed in turns with these runs. Where the disks take less than is put, as in the run with checkpoints, puts must wait for them: past 40 steps of files they are synced.

## The roofline

A step puts 184 MiB, and the holders write 2.37 times that. On one thread, with a cold cache, ext4 takes 67 µs to write over a piece of 432 kB and 7 µs for one of 20 kB.
`memcpy` takes 28 and 1.6, and new pages 160 and 19. So the writes need 70 ms of processor time, or 2.2 ms on 32 cores.

With all 32 cores at work they take about 300 ms, of which the ranks lose 110. The copies are probably bound by the memory then, but no counter was read.
A profile of `--scale eighth` puts a seventh of the brokers' added time in the copy, a sixth in wakes, and a sixteenth in ext4's walk over its buffers. A quarter was in Python, before the renames went.

So a job adds 12 to 20 ms to a step that takes 49 to 54 outside one, and the same writes with no bases at all gave 66. To reach 56, the copies must go, or the step outside a job must fall below 44.
Two ways are untried. The rank could write near's copy while the piece is in its own cache. Far could land a piece in a mapping of its file, where the file system allows that safely.

| Tried | Result |
| --- | --- |
| The line's thread writes, with no hand-over | 63, 68 and 68 ms, against 65, 68 and 89 in turns. That is within the noise, and a stalled disk would hold up gets. It is in [a patch](paths/writes-on-the-lines-thread.patch) |
| No `fstat` after a write | 1 to 3 µs of 7 or 67. It is what notices an heir |
| Pieces that begin at a cache line or a page of the file | 55 to 74 µs against 67, which is noise |
| `fallocate` | New pages take 92 µs against 160. That is only the first twenty steps, and NFS 3 lacks the call |

## What went wrong on the way

- **A finished mean pinned five files.** Its total is kept for a whole window, and files are freed in order. The logs grew to 48 steps. A base now writes anything again that is over 11 steps old.
- **Files of four steps, ended at a tick, grew to six and a half.** A file stays as long as its longest use. Large files now end after two steps, with no tick, and a base comes every four.
  More bases cost no more bytes, since each total is written once whichever base takes it.
- **A slow `open` kept an ended epoch's pieces in memory.** Three of 350 random seeds found it.
- **The first test could not fail.** With a base and a fold every eight steps, no base named a piece.

## What a second reader found

No put was lost in use, and no value was wrong. [The second reading](second-readings/logs-of-puts.md) lists what was tried.

| Finding | Fix |
| --- | --- |
| Only far counted its unspent files. Since each holder frees its own, near's grew for as long as its syncs lagged | Near says so when it asks for a base, and puts are then synced |
| An epoch had a million numbers for its files, and a start ignored later ones, with their puts. With checkpoints and four writers that is 500,000 steps | It has 10¹² |
| Steps were counted in records. One large output beside nine small ones that were seldom put took 80 steps of files | Records count by their size too. It takes 15 |
| `plan` counted 48 steps. Pieces of 130 kB took 72, since a small file ends only at a tick. Six means took 86, since each file may get their totals | `plan` counts both. Ending small files sooner would cost a turn of Python every four steps, and was not tried |
| A crash during the removal of an old copy left a log that named a missing file. The next snapshot raised `KeyError` | The snapshot leaves that piece to be fetched. Linked files made it likelier, and `--first 313006 --unclean --job --harsh` found it |

## What is checked

| | |
| --- | --- |
| The model | It holds for two steps, two entries and one crash, in 2.2 million states. All eight variants are caught. It leaves out failed writes, moves, several writers and linked files |
| `tests/simulator/test_bases.py` | Means outlive either holder's crash with nothing synced, also with constant fields, with some of the crashed machine's files, and with three writers. Linked files, and links that fail. Three mutations are noticed |
| Random seeds | About 1,200 in a job, of all kinds. They found the leak above, and a like one in the horizons |
| Real processes | A killed job loses either holder's files of puts, and its reader reads all 40 steps again from linked files |
