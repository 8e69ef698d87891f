# Second reading: the last changes before 0.8.0

Each test was read beside its old form, by someone who had not changed it.

## The coordinator's walks

| Test that was changed or deleted | Verdict |
| --- | --- |
| A survey that gives signs of life, deleted with that mechanism | Its successor is stricter. It bounds each turn, and checks every rank of the status |
| The hooks in `test_crowds.py` and `test_supervision.py` | As strict. Each now drives the generator that it wraps. No limit changed |

The simulator's runs are too small to break a walk off. So 142 fresh harsh seeds of six kinds were run with three items to a turn. All held.

## Guests, merges and storage

| Test that was changed | Verdict |
| --- | --- |
| The bounds on storage, in the simulator and the chaos runs | **Looser by one read** for a reader with checkpoints. They are `gridlink plan`'s own figure, which [was too low](../bugs/a-read-more-than-planned.md). They still demand that storage keeps to the plan |
| A guest that dies as its get returns | As strict. Its scenario moved into a function, unchanged |
| `test_no_read_is_skipped_or_lost`, for merges | As strict. A variable was renamed |
| `call_in_python` | It also turns off the plans for a merge's parts, so it still does what its name says |

## Jobs of `--share` under the policy

| Test that was changed or deleted | Verdict |
| --- | --- |
| A machine that only the coordinator misses | Stricter: the 16 seeds of the expected failure must now hold. Without `_TO_TUNNEL` they fail |
| The same, for a machine that is cut off from all | **It was weaker:** `lost` had gone from 300 to 60, since a silent machine was waited for at least a tenth of it. The rule was then mended, and the test has its 300 again |
| A finish before the broker has enlisted, deleted with `Finish` | Its successor is as strict. It fails if a finish is tied to a broker's life |
| No spare is blamed without a quorum, a mock | **Its successor was weaker.** No outcome is told while the records take no writes, so it passed with the policy's clock left running. A second test now has a spare, which must get the share after the outage. That fails without the rule |
| A second spare while a broker is let in, and an ousted broker's late word | As strict. Only the call changed |
| `entitled`, in worlds with shares | It allows one more error, only where that component may restart. Other worlds are unchanged |

## Native appends of horizons, and native parts of a get

| Test that was changed or deleted | Verdict |
| --- | --- |
| Six sets of faults that are put into `os.pwritev` | As strict. Each native append first meets the same fault, by an empty write to the same file. No limit, timing or workload changed |
| The simulator's disk | It lends no file, so no seed takes the new path. Two chaos runs with 24 power cuts, crashes and stuck or full disks held on it |
| `call_in_python`, and a renamed variable in `test_merges_under_faults.py` | As strict |
| A step that lacks a task | Stricter. Its plain case is no longer expected to fail |
