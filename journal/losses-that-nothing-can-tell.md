# Two more wrong answers that nothing can tell from right use

A known wrong answer may stay only if right and wrong use look the same. These two were tried or traced, after the rules of the known losses were built.

| Case | Attempt | Why it stays |
| --- | --- | --- |
| A recording by 0.6.0 or earlier keeps the frames of a trial, if the restored run made that job without recording it | Below | The trial replaced no frame. The recording names only its last writer, which the restored folder does not know, just as after a restore to the job before the last |
| A model whose ranks a shell starts one by one is killed and started again, while one rank had yet to join or had finished | [Naming each start](the-edge-of-a-restart.md#launches), which mends it under `srun` and Open MPI | With no name, the first rank of a new start makes the same calls as a slow rank whose peer has crashed, and that one's step must be read |

A reader on a misread grid could be mended. It could read the steps that its producers had put before its first get. Shards already record
the first put that each rank makes under this release, for the changeover of weights, so the limit now goes by that. An edit moves that record.
The limit is therefore noted in the run's folder. Noting it at the reader's first get left out a reader that made no get until after
the edit. So each edit and branch now notes it first, from the stopped run's shards.

## Frames of 0.6.0 that replaced others

0.6.0 names only a recording's last writer. We built both histories: a trial replaces the frames of one job and records another,
and then a backup of either history is restored. The recordings were the same. The two folders differ only in the random names of
their writers' lives, which the recording lacks, and in files' times, which a backup need not keep.

| Option | Outcome |
| --- | --- |
| Trust the frames, as before | The first history replays the trial's values |
| Compare the times of `lives/` with those of `rewound/` | A writer that was replaced and the one that replaced it both began before the move |
| Move every such frame to `rewound/` | Never wrong, but it takes good frames from whoever once restored a backup for good |
| **Refuse to go on with the recording**, if a replacement is neither a rewind's nor signed | Nothing changes, and the recording still replays. Moving `rewound/` away vouches for the frames |

Refusing every recording whose last writer is unknown would also close the case in the first table. It would refuse each ordinary
restore as well, and `gridlink adopt` already is the user's word that the frames are the run's.
