# One rule for edits

An edit could be made at any stop. Ranks at different steps or reads, pending replays, lost puts and earlier cuts each needed their own
way across, and the manual listed 19 kinds of refusal. Edits gave 70 of 508 bug files. Yet no mask, period, lag or producer could change.

Now a run is edited only where it stands level (`launch/edits/level.py`). This replaces most of what-an-edit-may-do.md. The code that
reads grafts, ranks that were ahead and lost puts stays, for the carryovers that earlier releases wrote.

## Earlier cuts, and undoing

| Option | Outcome |
| --- | --- |
| Carry every cut into the edited run, as before | Each edit had to suit every kept cut, and a removed input's open mean was gone for good |
| Keep the old state, and swap it back in on a rewind | Not built. It needs a second way to commit, and its generations and lives would run backwards |
| Keep the old state, and make a new draft from it | Chosen. A rewind, a branch and a second edit then all commit as the first edit does |

The old shard files first stayed on their disks, under another suffix. But nobody refills those, so two disks that were lost months apart
would have taken the cut. They move into the run's folder.

A branch first made the edit again, as a rewind does. It has no earlier states, so that edit could not be undone. It takes the old run file.

A component that never took its carryover used to be a case in every check. `StoredRun.ranks` now lets its old ranks join in memory, by the
client's and the broker's own code, so the checks see only ranks.

## Masks

| Option | Outcome |
| --- | --- |
| Cut saved steps to the new mask | A lagged flux loses the cells that became land. New cells are invalid, which `fill` and `bilinear` treat otherwise than masked ones |
| Plan for the union of the masks, and put retired cells as invalid | Those methods are then wrong until the next edit, and every put carries a mask |
| A plan for each run of reads whose puts had the same masks | Chosen. Brokers already serve reads by several plans, for a changeover of weights. Puts do not change; a fold pads a piece to its total's rows |

`tests/runs/test_remask.py` compares lagged reads, bit for bit, with those of producers that kept each mask. Which ranks will change is not known
before they join, so `--remask` plans every input that has saved steps at least twice.

A monthly job of 4 + 4 ranks and an archiver took 4.3 to 4.6 s with `--remask` and 4.6 to 5.3 s without, on 2,592 cells. On a million cells
it took 12 to 15 s against 5 s (three jobs each, on an overloaded machine). There the edit takes 0.7 s of processor time, and a rank's share of
it took 0.53 s. Sorting in place of `np.unique` has since brought that to 0.13 s.

## Periods and lags

The first idea was to carry a total only if it is exactly a new window, and else to refuse. But a lagged mean is unread at every cut, so its
period could never have changed. Scaling it to the new window's length would weigh one saved day as four. So it keeps its true beginning, and is
scaled only as its window ends, as a month's total is. `frame.window` tells the truth.

A longer lag needs steps that were released. Repeating a step would count a flux twice, and keeping more would make every run pay. Those
reads are not due, and each put is still delivered once.

A model that gains checkpoints with a put ahead of its reads is ambiguous: it may put at the end of its step, or read the step before. It
goes on at its next read, so that no read is skipped.
