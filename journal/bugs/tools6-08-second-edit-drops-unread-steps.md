# A second edit dropped saved steps that were unread

`tools6/08`

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** Only the producer joined between two edits. The consumer's reads then raised `StepReleased`. 0.4.0 kept them.

**Cause.** With no consumer rank to go by, the edit kept only what every producer rank had. Since ranks that are ahead keep their
own steps, one that nobody needs has none.

**Fix.** While the consumer's carryover is untaken, the edit keeps what any rank has, as the last one did.

**Cost.** None.

**Test.** `tests/runs/test_edit_upon_edit.py`.
