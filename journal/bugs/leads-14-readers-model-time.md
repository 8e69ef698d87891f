# Status froze the model time of a component that only reads

`leads/14`

**Found by** an independent tester (a model) who followed up earlier testers' leads.

**How it showed.** After 101 hourly reads it stood at hour 1.

**Cause.** A rank's time moves with puts and logged gets, and the short way logs none.

**Fix.** For a component without outputs, status also goes by its cursors.

**Cost.** None. After a restart from a checkpoint it may show the furthest read until the rank has caught up.

**Test.** `tests/runs/test_status_is_truthful.py`, `test_a_component_that_only_reads_stands_at_its_last_read`.
