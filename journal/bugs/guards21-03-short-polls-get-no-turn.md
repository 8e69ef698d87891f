# A thread with short polls never got a turn

`guards21/03`

**Found by** an independent tester (a model) of the fixes to guards and waits.

**How it showed.** Three threads polled with `timeout=0.9`. A fourth polled a ready read with 0.1, and got only `Timeout` for 19 s.

**Cause.** The fix of `calls/11` made a queue, and each `Timeout` sent the thread to its back.

**Fix.** The thread keeps its place for its next call. Nobody waits for it while it is away.

**Cost.** None without a queue.

**Test.** `tests/runs/test_polls_and_puts_go_on.py`: `test_a_thread_whose_timeout_ran_out_keeps_its_place`.
