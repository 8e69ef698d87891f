# Open bugs that have no file of their own

The README's known issues list every open bug. What a fix has left is in that bug's file. The tests are in
[tests/known_issues/](../../tests/known_issues). All testers here were independent models.

| Name | Found by | How it shows | Cause | Tried |
| --- | --- | --- | --- | --- |
| `core3/09` | A tester of the core | After a power cut with copies in memory, an input that has had no get holds nobody | The cursor may have gone back, so it is taken to be at the rank's latest call | No fix landed. The producer could cap that guess by how far it had put before the cut |
| `core2/05` | A tester of the core's fixes | A second guest under a used name ends those ranks of the first whose cells are equal | `RankRegistry` names each rank by its own cells alone | No fix landed. It is what the fix of `record/11` left |
| `last3/01` | A tester of the last fixes | After any edit, a run of 0.4.0 with edges at 360.002 and a budget is refused at each get | An edit begins shards without their plans, so the fix of `values2/11` has none to keep | No time. The edit could note that 0.4.0 began the input |
| `stored-units` | A check of upgrades, by hand | A run of 0.4.0 with a conversion that is now refused cannot take the advised brackets | An edit may not change an output's units | Two other edits resume it. No test |
| `known/26`, `known/31` | Runs of 0.4.0 on about 1,000 machines | A dense schedule gave no first frames, and brokers outlived SIGTERM | Not known | Neither showed on one host, with up to 350 and 200 brokers. No test |
