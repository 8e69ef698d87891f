# A crash after a detaching close loses the replay

`endings16/05`

**Found by** an independent tester (a model).

**How it showed.** A model with outputs closed between checkpoints under `detach_on_close`, and joined again. Its first get raised `StepReleased`.

**Fix.** The reads since the model's checkpoint now stay. Waiting for the processes' exits [was rejected](../only-a-detach-ends-a-subscription.md).

**Test.** `test_a_model_that_crashes_after_its_detaching_close_can_restart` in `tests/runs/test_detaching.py`.
