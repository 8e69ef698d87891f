# A half-made read gets both weights if no shard has a plan

`changeover/04`

**Found by** an independent tester (a model) of upgrades.

**How it showed.** 0.5.0 took an edit while a consumer's ranks were at different reads, and that job made no get. After the upgrade the slower
ranks made those reads with the corrected weights, and an exact model's replay raised `ReplayMismatch`.

**Fixed** for rounded edges. `check` and `up` refuse before the folder changes, and one more job of the earlier release makes the plan.
The tests are the `unplanned` cases of `tests/runs/test_weights_of_0_5_0.py`.

**Open** for maps, for 0.4.0's other faults, and where a power cut took the reader's cells too.
[The options](../weights-of-an-earlier-release.md) are with the changeover's design.
