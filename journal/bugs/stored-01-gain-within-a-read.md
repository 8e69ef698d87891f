# A gain was taken while only some ranks had made a read

`stored/01`

**Found by** a developer (a model), reading the fixes for upgrades.

**How it showed.** One rank had a read as a mean. The field gained `extensive`, and the other rank got that read as a total.

**Cause.** A gain is a setting, and was checked as an edit only if it needed other producer ranks.

**Fix.** It is refused until the ranks are at one read, alone or within an edit. It is still taken if the two plans are the
same, or if the old one cannot be made, since the ranks could then never catch up.

It is open where machines share no folder, as no launcher sees the cursors. The coordinator's choice of weights could check it,
but its verdict is final for an input, and only a gain since 0.4.0 can be taken back. Extending both was not tried.

**Cost.** After a crash, such a gain may need one more job as it was. A refusal plans the input twice.

**Test.** `tests/runs/test_gain_needs_other_producer_ranks.py`, and `tests/known_issues/test_gains_and_upgrades.py` for what is
open. Two older tests made such a gain. That of a gain after a crash now has its ranks at one read, and still a producer rank
that let its steps go. The archiver's goes on as without a shared folder.
