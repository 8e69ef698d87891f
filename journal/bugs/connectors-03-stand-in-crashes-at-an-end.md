# A stand-in with checkpoints crashed once an input ended

`connectors/03`

**Found by** an independent tester (a model) of the connectors.

**How it showed.** Its next checkpoint raised `UsageError`, in every life.

**Cause.** It did not set the ended input aside.

**Fix.** It does.

**Cost.** None.

**Test.** `tests/bindings/test_stand_in_checkpoints.py`.
