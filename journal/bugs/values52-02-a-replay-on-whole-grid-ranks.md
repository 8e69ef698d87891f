# A replay by ranks that each hold the whole grid miscounts a repeated column

`values52/02`

**Found by** an independent tester (a model) of the changes to [a replay's budget](methods-05-budget-beside-a-halo.md).

**How it shows.** A ring has 14 columns, of which the last two repeat the first two. Each rank holds all cells, and marks as halo
those that it does not own. The table gives the replay's budget over the live one.

| Recorded | Replayed | Now | Before those changes | 0.6.0 |
| --- | --- | --- | --- | --- |
| On one rank | On two, with halos | 0.917 | 1 | 0.917 |
| On two | With rank 0 owning a copy of every place | 1.167 | 1 | 1.091 |
| On two, with rank 0 owning a copy of every place | On one, with rank 0's halo | 0.833 | 0.833 | 0.833 |

A recording by 0.6.0 in which rank 0 owned a copy of every place, beside another rank, gives 1.167 even with its own arguments. 0.6.0 gave 1.

**Cause.** Ranks of a replay do not talk. Each guesses from its own halo and the recording which copy of a column another will count:
`with_recorded_repeats` and `_seems_alone`, in client/offline/recording_file.py.

**Fix.** [Recordings store what each rank received](../replayed-budgets.md), and the guesses are deleted.

**Test.** The table's rows are in tests/runs/test_replayed_budgets.py.
