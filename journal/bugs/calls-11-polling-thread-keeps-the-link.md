# A polling thread kept the link

`calls/11`

**Found by** an independent tester (a model) of the client libraries.

**How it showed.** On one core, another thread made 0 to 7 puts in 40 s.

**Cause.** A call took the free lock though another thread was waiting for it.

**Fix.** Waiting threads form a queue, which every call respects.

**Cost.** A look at an empty list in each call.

**Test.** `tests/runs/test_turns_in_order.py`. It also covers two of this tester's leads: a NumPy float or NaN as `timeout` raised a bare
error, and `OutOfRange` in a frame that is built ahead would have ended the progress thread.
