# A machine with no ranks that came back late ended its chain with 0

`record4/05`, which the fix of `record3/02` missed.

**Found by** an independent tester (a model) of the record of clients' requests.

**How it showed.** Under `--share --for`, such a machine crashed at the job's end and was started again. It gave 0 at t=10 of 1000, while
the others gave 75.

**Cause.** A supervisor took its job for the last until it heard of a cut, and this one heard nothing.

**Fix.** A job with `--for` is not the last until the coordinator has said that it is.

**Cost.** If it was the last, that machine gives 75 beside the others' 0.

**Test.** `test_such_a_machine_does_not_take_a_job_of_a_chain_for_the_last`, in `tests/launch/test_down_beside_a_supervisor.py`. It was seen to
fail without the fix.
