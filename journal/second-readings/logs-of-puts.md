# Second reading: logs of puts, and bases

| Change | Verdict |
| --- | --- |
| Two Slurm tests that lose both holders' machines set `durability = "disk"` | Their assertions are unchanged. The default's promise is weaker by design, and the twins test what is left of it |
| `test_a_killed_srun_loses_no_put` looks for no notice | As strict: the notice is gone, and the count of saved puts stays |
| `STEPS_A_SYNC` became `STEPS_A_BASE`, and two tests hold `WriteBase` where they held `Sync` | As strict, but `test_puts_wait_for_the_disks_once_those_are_far_behind` stops both holders at once. Near's files had no bound when it lagged alone, which has a test now |
| `test_a_file_that_is_freed_too_early_loses_puts` holds `WriteBase` | Sound. `test_each_rule_is_needed` has the mutations for bases |
| The audit allows 48 more steps after an abort | **Too loose.** It lasted for the rest of the seed, which has fewer steps than that. Now it ends once the rank has used its old credit. 221 fresh seeds pass |
| It allows them after any start from logs, until the rank's first new put | Sound. See below |
| `aborted.py` draws no further fault while an aborted seed restarts | It matches the promise, which leaves the coordinator out |
| Chaos deletes a crashed machine's files of puts on loopback, and counts them | Stricter |
| `guests_keep_their_place` excuses a killed job | Sound: a new job drops guests, as after `down` |
| Two tests of folders of 0.7.0 assert `has_started()` | As strict, and they also assert that no such folder greets its run |

## Seed 1597

`--first 1597 --unclean --job` fails at 43b002dc, where a holder keeps six reads of one rank. Those below 4 had been released, but a log of puts has no releases.
After the unclean end the holder applied all six puts again, and the audit looked before the release came again. Nothing was lost, and it ends with that release.
43f5a5a7 added the allowance. The seed now passes without it too, presumably because later changes moved its timing.

## What was tried

| | Result |
| --- | --- |
| About 1,400 random seeds in a job: unclean, aborted, both harsh, sick, resuming and more | One `KeyError`, [which is fixed](../bases.md#what-a-second-reader-found) |
| 466 simulated stories of three killed jobs each, of up to 200 steps. They drew writers, windows, backlogs, checkpoints, equal pieces and linked files | Every put and value was right |
| Five chaos runs of 60 s: killed jobs, aborted steps, and full, stuck and failed disks, with inexact models, checkpoints, guests and the default reader | Every promise held, over 48 faults, 21,446 puts and 35,539 gets |
| 40 real ranks on one broker, for a mean, a slow reader and one with checkpoints. Each job was killed five times in mid-step, and one holder's files were removed or torn | Every acknowledged put was there, and every cell was of the right life |
| After a killed job that lost one holder's logs: more brokers, one machine, no scheduler, `cp -r`, `cp -a`, other settings, a refused edit, `down`, and an empty disk | All 90 puts were there, in 20 cases |
| Jobs of 400 and 1,200 steps, with their files measured | They stay bounded, but took more than `plan` said. That is fixed |
| Heirs take over while the brokers write over spent files or link them, and one holder's logs are then lost | No acknowledged put was lost, in 12 runs |
| One and two rewinds of a killed job's folder, with linked files, a lag and other values | Every read was of the right history |

The rest of `make promises`, Slurm and parallel file systems were not tried. The model still leaves out linked files and several writers.

The simulator kept each world of a job alive, through a line's native hold on its writer, and ran out of open files after 300. It lets go of them now.
A real broker retires each line when it closes.
