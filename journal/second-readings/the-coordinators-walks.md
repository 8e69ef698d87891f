# Second reading: the coordinator's walks and dense surveys

Someone who wrote none of it tried to break the walks, the dense survey's bounds, and the naming of a deadlock that is tried again.
All runs were in the simulator, or with the stand-in brokers of `benchmarks/scale_coordinator.py`. None had real processes.

## What was found

| Finding | What was done |
| --- | --- |
| A guest that came back while a survey was worked through was detached for its earlier life's death, and got `StepReleased` | Fixed. A guest with a life that the survey's snapshot lacks is kept. Its test failed first |
| [A rank that polls can miss its error while surveys are long](../bugs/surveys-01-polls-between-long-surveys.md) | Open, with an expected failure. The rule is older than the walks |
| One test left its coordinator amid a survey, so the garbage collector stayed off for later tests in that process | Its file now turns the collector on again. A coordinator that ends closes its walk, so this is not the product's |

A guest that comes back between its broker's report and the snapshot is still dropped. It had then been gone for `lost`, and that gap is older than the walks.

## What was tried

| Trial | Result |
| --- | --- |
| 153 scripted cases of deadlocks, polls, guests, vouching, rewinds, cuts, supervision and resuming, with two items to a turn and every survey dense | 150 held. The other three pass with the dense path alone |
| 176 fresh random runs of four kinds, with five items to a turn, pauses of 10 ms and every survey dense | All held |
| 27 stories that hold a survey for a second at one of three stages. The coordinator is then killed, paused for 5 s or left alone, while a get waits for a dead producer, in a cycle, or for a put that comes | Each get had its `PeerLost`, `Deadlock` or frame, and a status followed |

Two of the three failures are the polls above. In the third, `test_a_wait_behind_full_disks_names_one`, one status said that a broker "is writing to its disk" instead of naming the full disk.
Its cause was not found. Eight other spacings of the statuses, with the usual turns, did not show it.

## What was only read

- **Answers and commits.** No batch leaves until the last one's broadcast and answers are done, so none is overtaken.
- **Held requests.** A new one may overtake one that a resumed run has held. Launchers' reports are numbered, and a claim names the life before it.
- **A restart amid a survey.** Hangs go by a task's start, and closes, cuts and missing ranks by a life, so an old finding does not touch a new life.
- **Dense links.** Each is one of the true links, so none can make a false cycle. A cause that is left out shows once the chosen rank has put.
