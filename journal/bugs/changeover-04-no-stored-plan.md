# A half-made read gets both weights if no shard has a plan

`changeover/04`

**Found by** an independent tester (a model) of upgrades.

**How it showed.** 0.5.0 took an edit while a consumer's ranks were at different reads, and that job made no get. After the upgrade the slower
ranks made those reads with the corrected weights, and an exact model's replay raised `ReplayMismatch`.

**Open.** [The options](../weights-of-an-earlier-release.md) are with the changeover's design.
