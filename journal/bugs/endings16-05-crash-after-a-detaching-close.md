# A crash after a detaching close loses the replay

`endings16/05`

**Found by** an independent tester (a model).

**How it showed.** A model with outputs closed between checkpoints under `detach_on_close`, and joined again. Its first get raised `StepReleased`.

**Open.** Waiting for the processes' exits [was rejected](../only-a-detach-ends-a-subscription.md).

**Test.** `tests/known_issues/test_detaches_and_exits.py`.
