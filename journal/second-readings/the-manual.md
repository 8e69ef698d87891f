# Second reading: the manual of 0.8.0

The manual had just been rewritten, mostly by rewording. This reading, by a model that wrote neither the code nor the manual, asked two things: does each
promise, limit and figure agree with the code, and was a true limit lost? It found no loss of data and no wrong value.

## What was wrong, and is mended

| The manual said | The code does | How it was found |
| --- | --- | --- |
| Promise 8: a stand-in is restarted after a crash | Only with `checkpoint_every`, or under `recover = "together"`. Otherwise the job gives 1, and the next goes on. 0.7.0 said and did the same | A stand-in was killed under both releases, and again with the key |
| Promise 8: status 0 means that every rank finished | An `optional` component or a member may have been given up | A run with an optional reader that always fails |
| Promise 3: no get returns until both disks know of it | Under `together` the disks keep no horizons. 0.7.0's python.md had that limit, and it had been lost | `broker/node.py`, `far.py` |
| `close` and `detach` wait for two disks | Not under `together`. Only the changelog said so | `client/checkpoint.py` |
| Promise 5: the error gives the culprit's model time | For a dead or closed rank, it gives the time of the step that waits | A reader that left at t=2 was named with t=6 |
| The scrubber reads 2 MiB a second | Or 100 pieces, if that is less | `scrubber.py` |
| The keys that may change at any stop | The list lacked `lost_reads`, which two remedies need, and `starts_ranks`, `het_group` and `min_members` | `config/edits/effects.py` |
| `--stop-before` is 3 minutes | Or half of a shorter job | `--help` |
| A key that could have no effect is refused | `stalled` with no `command`, and `lost_reads` under `together`, are accepted | Parsed |
| `OutOfRange` comes from a put | Also from a get with `conserve` | methods.md said so |
| An xarray put is refused if its `time` does not follow the model's | It may be as far off as the records are apart, and is not checked with no `run.start` | A put dated two days late was accepted |
| Three idle jobs end a chain | Also under `--share`, as 0.7.0's page had said | The old page |

The first row was at first mended in the text, which made the promise weaker. The code now keeps it instead: `can_restart` holds for a stand-in, which goes on from `next_time`.
A test kills one rank of three, inside a job and outside, and checks every read.

## What was checked, and found right

| Of | How |
| --- | --- |
| The rewording | Each rewritten page was read beside its earlier text, and the main pages also beside 0.7.0's |
| 0.7.0's 69 known issues | Each was matched to a row of today's, or to the changelog. Of 0.7.0's expected failures, 5 now pass under their own names, and 40 are gone. Each of those left in a commit that changes the feature and adds tests of it. Those tests' names were read, and not their bodies |
| known-issues.md and upgrading.md | A script matched every expected failure to a row that links its file, and every linked file to an expected failure. Of the rows with no test, six were run or found in the source: the four on ensembles' messages, reports, `detach` and `latest`, time in `checkpoint`, and `status` on 0.7.0's brokers |
| Defaults, limits and thresholds | Against a list of the source's named constants, and the commands' `--help`. About 45 run files were parsed for keys, spellings, limits and the table of windows |
| Names and links | Every word in backticks, every path and every link of the manual was looked up by script |
| python.md's table of closing | All five states were run, with and without checkpoints. Each producer stopped at just the put that the table gives, also in the "Aborted" row |
| The rest of python.md | Runs of dates as times, `out=` with shared masks, views and pairs, a timeout of 0, `closed_at`, a replay that differs, a first get past `next_time`, and guests' names. Also xarray's refusals, the three rows of polls in a cycle, and five ways to vouch or not |
| Exit statuses | 19 jobs: `ok_statuses`, `\|\| true`, pipes, a rank that never joins, hangs, a repeated crash, a broken chain, signals and `down` |
| recovery.md's rare cases | Brokers killed under each `lost_reads`, then a rewind or `"accept"`; a producer without checkpoints and `rewind --to 0`; `run` killed with SIGKILL; a restore with `adopt --restored`. Also a renamed, a copied and a restored folder's `run_id` |
| `scancel` | On four simulated Slurm nodes. A running job was cancelled, and submitted no successor. An edit was then refused until a rewind. A waiting job was cancelled, and the same `sbatch` went on to the unbroken run's value |
| An upgrade | A job of 0.7.0, and then one of this release on its folder, which 0.7.0 then refused |

## Figures

The figures of ensembles.md, levels.md and stations.md agree with their journal entries, and are of this release.

Six pages gave figures of 0.6.0 without saying so: combining.md, methods.md, monitoring.md, weights.md, oasis.md and fortran-and-c.md. `git log -S` showed that.
Those that were not measured again now name their release. The stalls in failures.md had no runs in the journal, except the slow node's.

## Not checked

- Nothing was run of etcd.md, of `--share`, of the nodes' rows in failures.md, of the archive's rare cases, or of the Fortran, C and OASIS pages. Their thresholds were compared with constants only.
- The rules of regridding, map files and grid files were not checked, but for their limits. Those pages were hardly changed.
- python.md's rows on final detaches, interrupts and threads, and on vouching by a get, were only compared with their earlier wording.
- The other known issues that have no test were not reproduced.
- A sentence that both releases' manuals have wrong would be found only if a run or a constant met it, as the stand-in's did.
- README's figures, performance.md and scale.md were being rewritten. Only their earlier text was read, and its faults were passed on. No figure was measured again for this reading.
