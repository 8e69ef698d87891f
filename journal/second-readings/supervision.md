# Second reading: one policy for supervision

| Test that was changed or deleted | Verdict |
| --- | --- |
| A rank that never gets through its restart | Stricter. With the same limits, it now checks the job's status, who is named, and that the partner had one life |
| A stop while an exit is judged | Stricter: it also checks that its hook was reached |
| Two stops just before the first start, an ousted broker's late word, a stalled coordinator, a wrapped mismatch, an exit from before a rewind | As strict. Only the hook or the call changed, to the one that now stands in that place |
| A crash that is known by the rank that failed first | As strict. It wants exactly three lives and a move, by the new rule. Taking the other rank's SIGTERM for the cause would give six |
| A step that lacks a task, an expected failure | Stricter: the wait counts as the bug, however it ends |
| A spare before the tunnel, an expected failure | Its seeds were changed, from one to sixteen. The old one is among them and all must hold, so it is stricter |
| A silent holder's disk, and the holder that is known to be dead | As strict, and they now follow the job to its end. The second pauses its broker for 0.8 of `lost`, since the policy gives up at `lost` |
| A node whose broker has moved, deleted with its class | Its successors had no node whose ranks cannot move. That case is restored |
| The launcher asks by no broker that may be lost | It had come to check only an address, and not that a report goes there. That is restored |

## What was found, and is mended

| Fault | Remedy |
| --- | --- |
| A model with a long start was killed as hung after `timeouts.stalled`, though it had its own longer `stalled`, as the error advises | Until a rank joins, the longer limit holds |
| One rank waited in a get for a slow or hung partner, its peer waited for it in MPI, and a reader waited for that peer. The healthy model was restarted, and the second time it would have been blamed | A component's clock stops while one of its ranks has waited half its limit for another that has long been idle |

Excusing every component that has a rank in a call was rejected. When one rank hangs in a run of two MPI models, both have such ranks, and nothing would ever restart.
So waits that lead back to a component excuse it only if another on the way has a longer limit, or a debugger. With equal limits both still restart, and either may be blamed.

## What else was tried, and found right

- Real jobs, alone and with four shares, with every value checked and a lock that would show a rank started twice: two hangs, exits with 0 in mid-run, a rank stopped for three times
  `stalled`, all processes frozen for longer than `lost`, and SIGTERM during a restart. Also a chain of three jobs with five faults, under both kinds of `recover`.
- Seven fresh seeds of `tests.chaos.supervised` and `tests.chaos.rewinds`, five of them with shares, and 84 of the simulator's launched seeds.

Under `--share` a crash that repeats gets no pause, since a share's record knows only one machine. So a short spell of file errors can still end such a job with 1.

## The viewer's headlines

Three tests that run under `up` and `down` now expect "closed their links" in place of "has finished". They are as strict: each wants one exact headline, and nothing there records a finish.
The test of a recovery together still wants "steps are abandoned". It now also wants the page to follow the new viewer, and to drop the abandoned day.
