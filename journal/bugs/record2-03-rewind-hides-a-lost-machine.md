# After a rewind, a job did not notice a lost machine

`record2/03`

**Found by** an independent tester (a model) of clients' records under faults.

**How it showed.** Seven times `lost` after the loss, it still idled.

**Cause.** Lost machines were looked for only at a crash. After a rewind their ranks have not joined, so no wait fails
before `stalled`.

**Fix.** Each supervisor looks at the ranks once for every machine that stays lost, and again after a rewind. If that
machine has ranks yet to join, the job ends with 75.

**Cost.** One status for each supervisor at those moments.

**Test.** `test_a_rewind_overlooks_no_machine_without_a_broker`, in `tests/launch/test_shares_and_rewinds.py`.
