# A second edit dropped saved steps that were unread

`tools6/08`, `tools6/09`

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** Only the producer joined between two edits. The consumer's reads then raised `StepReleased`. 0.4.0 kept them.
If the consumer joined, and only a producer rank that it does not need, `next_time` skipped them with no error (`09`).

**Cause.** With no consumer rank to go by, the edit kept only what every producer rank had. Since ranks that are ahead keep their
own steps, one that nobody needs has none.

**Fix.** While the consumer's carryover is untaken, the edit keeps what any rank has, as the last one did. While the
producer's is, the ranks that have joined move no cursor.

**Cost.** None.

**Test.** `tests/runs/test_edit_upon_edit.py`.
