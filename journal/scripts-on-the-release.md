# The testers' scripts on 0.8.0

Testers of earlier releases left 492 scripts outside the project, one for each bug that they found, and 12 acceptance stories.
A developer (a model) who wrote none of this release's features ran them, and judged each one that did not hold.
Eighteen scripts were already known to be outdated, and were left out.

Each script ran in namespaces of its own, with a limit of 600 s. The host had 32 cores, which others shared, at a load of 40 to 700.

**No script showed a loss or a wrong answer.**

## The passes

| Commit | What ran | Result |
| --- | --- | --- |
| 96cea93c | The stories, and 423 scripts as written. Another developer ran the 48 of `jobs`, `failures` and `supervision` | The stories, 398 of the 423 and 43 of the 48 hold. The rest are below |
| a9d867ff | The stories and 473 scripts, with the copies made by then | All hold but `scale/02`, `experiments/21`, `known/33`, `plain/06` and `record/09` |
| 116e787b | 148 scripts on saving, serving and restarts | All hold but `leads/10` |
| **82395c36, the release's source** | **The 12 stories and all 474 scripts**, with the copies | The stories hold. The scripts are counted here |

| Folder | Hold as written | Hold as a copy | Known issue or miss | Outdated, not run |
| --- | --- | --- | --- | --- |
| `archive` | 25 | 3 | | |
| `calls` | 12 | | | |
| `clients` | 22 | | | |
| `connectors` | 15 | 4 | | 6 |
| `cuts` | 18 | | | |
| `experiments` | 16 | 1 | 1 | 3 |
| `failures` | 10 | 1 | 2 | |
| `history` | 9 | 2 | | 1 |
| `jobs` | 26 | 2 | | |
| `known` | 17 | 4 | | |
| `lab` | 12 | 3 | | 1 |
| `launch` | 12 | | | 2 |
| `leads` | 14 | 2 | | |
| `lines` | 9 | | | |
| `methods` | 8 | | | 1 |
| `operator` | 15 | 2 | | |
| `outside` | 16 | 1 | | 1 |
| `paths` | 4 | | | |
| `plain` | 8 | | 1 | |
| `power` | 3 | | | |
| `production` | 7 | | | |
| `psmile` | 20 | | | |
| `public` | 12 | | | |
| `record` | 19 | 1 | | |
| `recording` | 1 | | | |
| `reports` | 27 | 3 | | |
| `scale` | 2 | | | |
| `size` | 8 | | | |
| `specs` | 13 | | | |
| `storage` | 12 | | | |
| `supervision` | 7 | | | |
| `user` | 7 | 4 | | |
| `values` | 16 | | | |
| `voters` | 15 | | | 3 |
| **All** | **437** | **33** | **4** | **18** |

Where there was a copy, the last pass ran only that. `leads/16` failed as written in that pass, and its copy was run afterwards on the same commit.
`failures/05` ran with its longer wait, and `failures/11` as its control. Both count as misses.

## What they found

| Script | Find | Outcome |
| --- | --- | --- |
| `scale/02` | With 7,680 inputs and no fault, the coordinator was replaced 21 times in a run that passed. In one that failed it was 74 times, and gets raised `PeerLost` | Fixed |
| `clients/13` | It passed, but its error read `put("surface", t=2000 (2000-01-01 00:33:20)-01-01T03:00:00...)`. The rule that adds dates took the year of a call's date for seconds | Fixed, for durations too |
| `specs/03` | It passed, but `down` raised `NotSaved` in five of six runs, where 0.7.0 succeeded in all three | A [known issue](../docs/known-issues.md#brokers-disks-and-networks) |

The last two had the status 0. They were found by reading each script's last lines, and by comparing 91 scripts whose output had an error or a refusal with their output on 0.7.0.

### The coordinators of `scale/02`

The first guess was the new surveys, which had landed between the two passes. But 0.7.0 failed too under that load, with 9 coordinators in 86 s.
A profile had 914 of the main threads' 1,675 samples in `Coordinator.__init__`. Each component's record made `ClusterMetadata` work out all the run's couplings anew,
and a coordinator has two such views. So once the 61 components had joined, its start outlasted the other seeds' patience of 1.2 s, and so did its successor's.

| Option | Verdict |
| --- | --- |
| More patience after each quick election | Not built. It would hide the cost, which every broker also paid at each change of a component's record |
| Keep the couplings while the components' specs are equal | Tried, and dropped. Dicts are equal in any order, so a guest that returned with its fields in another order would have kept the old one |
| **Keep them until a guest's record or a rewind comes, and filter them once for a batch of records** | Chosen. One coordinator in each of two runs, which finished in 162 and 172 s |

With the second option, at a load of over 100, there were two coordinators, but the run outlasted the script's 260 s. The brokers had waited for a core for half that time.

### The stop of `specs/03`

The script freezes the disks for 3 s at a time, and its `lost` of 10 s makes a disk count as failing after 5 s for a small write. That rule is 0.7.0's.
There the stop's write had 480 MB, and so was given time. Now the producer's close has written those, and the stop writes 12 kB, in several calls that each wait for a thaw.
After such a failed `down`, the next job read all 60 steps. To wait for a disk that is overdue but advancing would change how every stop treats a stuck one, so it was left.

## Scripts that do not hold as written

Each was read beside the changelog and the design. A copy with the named change was then run, to see that the script's point still holds.

| Scripts | Why | The copy |
| --- | --- | --- |
| `connectors/11`, `20`, `25`, `history/04`, `10`, `jobs/06`, `known/21`, `lab/07` to `09`, `operator/14`, `reports/14`, `16`, `user/01`, `02`, `05`, `10` | Upgrade step: daily forcing with no label needs `--stamped` | All 17 hold with it |
| `archive/07`, `17`, `23`, `operator/07` | Upgrade step: after a restore, an outside archive needs `gridlink adopt` | All 4 hold with it |
| `experiments/01` | Upgrade step: a total that falls on masked cells needs `strays` | Holds, with `"drop"` in its first job |
| `jobs/25` | On purpose: on several nodes, a repeated crash gets one more try | Holds, asking for exactly three lives and an error that names `SIGSEGV` |
| `failures/03` | On purpose: with both holders silent, and their nodes not down, the job exits with 75 | Holds, asking for 75 and a next job that ends with no read wrong or missing |
| `known/17` | On purpose, and a known issue: a copy whose original is out of sight keeps its `run_id`. 0.7.0 looked one folder further | Holds without that demand. The copy's disk is refused, whether or not the original has gone on |
| `known/02`, and in some runs `known/33` | As in 0.7.0: `recover` needs `--go-back` if a shard has lost a holder | Both hold with it |
| `record/09`, in some runs | Its set-up kills a reader just after a get, and begins the next life past that read, without asking `next_time` | Holds, beginning at `next_time` and asking that the read is marked. That read came again in two of three runs, and in all three on 0.7.0 |
| `leads/10` and `16`, once each | The script crashed as it killed a list of processes, since one had already gone. That was probably a broker's SQLite worker, which is on the list after its broker | Both hold, passing over a process that is gone |
| `outside/09` | It needs PyTorch, and resets the path that had it | Holds |
| `experiments/21` | A known issue: after an edit, saved steps wait for their producer's join | |
| `plain/06`, in most runs | [A miss](work-that-plans-repeated.md): ten inputs cost 2.6 to 4.9 times one, where it asks for under 3. The values are equal | |
| `failures/05` | A miss, as in 0.7.0: a Slurm job that loses its first node idles until Slurm notices | With a longer wait, it is requeued after 400 s, and loses nothing |
| `failures/11` | [A miss](short-memory.md), as in 0.7.0: brokers are killed at a limit of memory that nothing shows them. No read is wrong | Its control holds, which sets `storage.memory` |

`connectors/24` and `reports/04` hold as written, but only because a refusal satisfies them. Their copies take the upgrade step, demand the right values, and hold.
`production/07` needs an allocation, and was run in one.
