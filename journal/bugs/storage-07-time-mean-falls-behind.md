# Nothing held a producer whose pieces waited to be folded

`storage/07`

**Found by** an independent tester (a model) of the storage.

**How it showed.** A data model put winds faster than the brokers added up ten monthly means of them. The holders kept
several times what `gridlink plan` said.

**Cause.** Credit went only by the consumer's cursor, which allows whole windows. The plan took 16 pieces for granted.

**Fix.** The near holder gives no credit past 16 steps from the oldest piece that it has yet to fold, and gives more
after each fold. A batch is at most 8 pieces, so one is always due before the producer is held.

A far holder with more than a batch waiting says so in `FoldsBehind`, and near then counts from that holder's oldest
piece. Credit that was already given stands, so far may have a batch more than 16.

**Cost.** A fast producer slows to the pace of its means. There is one new message, sent only while far is behind.

**Test.** `tests/simulator/test_slow_folds.py`.
