# Second reading: tests that were changed late

The first readers of the forcing files, the arrays, the plans and the takeovers changed some tests themselves. Then a run of the whole suite found
tests that the new rules had outdated. This note has a verdict on the first group, by a reader who wrote none of it, and that reader's own
replacements for the second.

## The widened bound in `simulator/test_changeover_of_bounds.py`

A job of 0.7.0 is stopped after the air's read at t=6. The test's first draft expected the first bounded read to be 7. It got 8 to 11, and was
widened to allow 7 to 11 under every fault. To see whether that hid a fault, each case was run with the shards' reports printed:

| Fault | First bounded read, by seed, on disks | The same, in a large run under `"auto"` |
| --- | --- | --- |
| None | 8, 8, 8, 8 | 8, 8, 8, 8 |
| A crash | 8, 8, 8, 8 | 8, 8, 8, 8 |
| A pause | 8, 8, 8, 8 | 8, 8, 8, 8 |
| A power cut | 9, 9, 8, 8 | 11, 11, 8, 8 |

In each case it was the greatest `perhaps_made` that a shard reported. A rank that did not close may have made one read more than is recorded
(`Cursor.note_inherited`), which gives 8. A shard that a power cut has set back allows for every read whose puts had been made, which gives at most
7 + `max_behind`. That is the safe side: a later changeover keeps 0.7.0's round-off for a few more reads, while an earlier one could give a read
two versions. Every replayed read's bits are still compared exactly.

**Verdict: the first draft was wrong, and no fault is hidden. But the new bound was looser than the rule.** It would have passed 7, which is
unsafe, and 11 after a mere pause. The test now demands exactly 8 after a crash or a pause, and 8 to 7 + `max_behind` after a power cut.

## The other changes by first readers

These verdicts come from reading the changes.

| Test | Change | Verdict |
| --- | --- | --- |
| `test_spreading_ice.py`, a stand-in that never joins | Split into an `optional` job and a plain one | As strict. The first has the original status 0 and 8 reads. The second has status 1 and the message, though no longer the names of component and rank |
| `test_totals_and_means.py`, `ifthen -gtc,0 -timsum` | Right unasked, instead of right once answered | Stricter: the same value, with no question |
| `test_masks_in_out.py`, a pair given by DLPack | Expects a refusal where numpy gives a read-only view | Sound. The branch depends on numpy alone, and each side asserts |
| `test_stored_refused_grids.py` | Must first fail without `--keep-old-grid` | Stricter |
| `test_lost_totals.py`, blank land | The source masks the blank cell, and is refused if it does not | Sound. The old test passed a lost total. Its source is now on the target's own grid, so masked halos no longer meet an unlike grid in this test |
| `plan/losses.py` | Calls the product's `refuse_losses` | As strict. The splits must still agree with each other and with the whole grid |
| `test_bounds.py`, the kernel | Also runs with one step | Stricter. Three steps have the same range of counts as before |
| `simulator/test_changeover.py` | Two methods were split out | The same workload and checks |
| `test_stating_strays.py` | Both ranks repeat their saved put | Sound: it is what a restarted model does. The assertions are the same |
| `test_slurm_losses.py`, two tests | Every rank, both faults, and every job's log | Stricter |
| `test_lines.py` | One more case | Stricter |

`runs/test_stored_unclean_ends.py` had no change to read.

## Tests that were outdated or had a race

None of these was a fault of the product. The replacements need a reader of their own.

| Test | Why it failed | What it does now |
| --- | --- | --- |
| `test_what_a_rank_trusts.py`, a frame built in place (2 cases) | The successor began at t=40, while the old rank's get at t=30 had not returned | It asserts that `next_time` is 30, reads that, and makes the same 16 later reads. The old rank's frame is checked as before |
| The same file, a replaced rank with a lost or frozen broker (3 cases) | The successor began at t=30, but only the lost broker could see that the get at t=20 had returned | It reads from `next_time`, which must be 20 or 30, up to 30. The old rank must still get nothing |
| `test_seats_and_stops.py`, a cloned volume (3 cases) | The function has moved to `wire/seal.py` | It calls it there |
| `test_killed_halfway.py`, a rewind or a branch (3 cases) | Each rewind draws a random id, so two rewinds of one folder never compared equal | It ignores the id of a new start. That start's other fields, and all earlier starts with their ids, are compared |
| `test_masks_that_an_edit_owes.py`, a mean opened again after a crash (a race) | The brokers were sometimes killed before any shard was active. The run was then still as `down` had left it, so the next start mended the mean and rightly refused nobody | It kills them once no shard is recorded as closed. The assertions are the same |
| `apps/test_archive_histories.py`, a rank over land (a hang) | In the second job the land's rank joined and made no call, so it never vouched for the steps that the sea lacked. `gridlink status` said so | That rank repeats its last put. The assertions are the same. The wait is needless here, since nobody reads that rank's cells, but the rule goes by component |

**A weak test remains.** `test_a_frame_that_is_built_in_place_keeps_its_rows` still passed with both of the waits in `broker/exchange/pins.py`
switched off. So did its form in 0.7.0, against 0.7.0's source. The cause was not looked for.

## Failures that were the product's

- **A rank at its limit of open files failed at an input's first get.** The check of a stand-in's region opened the producer's note, and `open`
  raises `EMFILE` even for a file that does not exist. `read_note` now asks first whether there is a note, which takes no descriptor. The test,
  in `runs/test_limits_and_threads.py`, is unchanged. A reader of a stand-in that does put only a region still needs one descriptor for that get.
- **After a supervisor's restart, a read mixed two lives.** That had been [mended](../the-edge-of-a-restart.md) by then, and its test now forces
  the order of joins that showed it.

## A reading of those replacements, and of the last changes by first readers

This reader wrote none of them. The verdicts come from reading the changes, unless they say otherwise. No limit or seed was changed in any.

| Test | Verdict |
| --- | --- |
| `test_what_a_rank_trusts.py`, a frame built in place | As strict: one assertion and one read more. It is as weak as before against the waits in `pins.py` |
| The same file, a replaced rank (3 cases) | As strict. The successor's first read changed because the old one is now refused. The fault and the checks on the old rank are the same |
| `test_killed_halfway.py` | As strict. Only a random id that did not exist before is left out |
| `test_seats_and_stops.py` | The same test |
| `test_changeover_of_bounds.py` | Stricter |
| `test_masks_that_an_edit_owes.py`, a crash | **The fault's timing was changed,** and the test was wrong without that: it demanded a refusal where none is due. To check this, the old timing was run nine times, allowing a refusal or none. Eight were refused, one was mended unasked, and all nine gave the right mean. No test keeps the early crash |
| `test_archive_histories.py`, a rank over land | **The workload was changed, and that hid a regression.** Its checks of the archive are as strict. The old workload's wait is now an open bug, in `known_issues/test_idle_ranks_after_a_restart.py` |
| `restore()` in `test_archive_drafts_of_other_histories.py` | Stricter for a start that is wrongly let through. Like the old form, it does not notice a needless refusal |
| `test_days_that_are_made_again_without_monthly_leave_no_old_totals` | As strict: it adopts as it did before |
| `test_stale_files.py` | As strict. The one changed row now states a fact that the writer records, and its old input is a new row, with the opposite result |
| `test_nor_does_such_a_copy_of_a_folder_that_has_no_seal` | As strict. It keeps the check by file times, and a new test has the check by generation |
| `test_vouching.py`, a get that cannot end | Stricter: it also runs without checkpoints |
| `test_saved.py`, synced puts, and `test_two_way.py`, a rank killed after its get | Sound. Each still makes every read that it made, and bounds where the reader must begin |
| `chaos/test_found.py`, a get that is not starved | **Weaker.** Its old first get is now refused, which it asserts. But it then reads in order, so nothing can starve, and it no longer tests what its name says. Giving the reader checkpoints does not bring the case back: that get is refused too |
