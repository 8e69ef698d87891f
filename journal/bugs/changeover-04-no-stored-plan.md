# A half-made read gets both weights if no shard has a plan

`changeover/04`

**Found by** an independent tester (a model) of upgrades.

**How it showed.** 0.5.0 took an edit while a consumer's ranks were at different reads, and that job made no get. After the upgrade the slower
ranks made those reads with the corrected weights, and an exact model's replay raised `ReplayMismatch`.

**Fixed.** `check` and `up` refuse before the folder changes, unless the weights are known to be the same. That is known only of those that 0.5.0
computed from the cells. A plan that a power cut may have taken is always refused, and by the brokers too, for runs with no shared folder.
One more job of the earlier release makes the plan, and a rewind to 0 needs none.
[The options](../weights-of-an-earlier-release.md) are with the changeover's design.

**Tests.** `tests/runs/test_plans_lost_by_0_5_0.py`, and the `unplanned` cases of `test_weights_of_0_5_0.py` and `test_half_planned_by_0_4_0.py`.
