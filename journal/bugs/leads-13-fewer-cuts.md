# A machine that kept fewer cuts was let in

`leads/13`

**Found by** an independent tester (a model), following earlier leads.

**How it showed.** A rewind succeeded, and the first get after it raised `StepReleased`.

**Cause.** `storage.keep_checkpoints` was not compared, and each broker prunes by its own.

**Fix.** It is one of the terms of [`leads/06`](leads-06-different-maps.md).

**Cost.** None.

**Test.** `test_a_machine_that_keeps_other_cuts_is_refused`.
