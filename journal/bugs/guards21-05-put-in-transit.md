# A put in transit raised `NotSaved`

`guards21/05`. It was in 0.6.0 too.

**Found by** an independent tester (a model) of the fixes to guards and waits.

**How it showed.** A piece of 4 MB was crossing a link of 1.5 Mbit/s. After `lost`, the put said that both brokers had not answered.

**Cause.** Pings wait behind the piece. The rank saw progress only when its socket took more, and the kernel's buffer holds megabytes.
The older test of this had made that buffer small.

**Fix.** At each tick the rank asks the kernel how many bytes have been acknowledged. More than pings would explain, with more on their way, is
[headway](../waits-that-advance.md).

**Cost.** One `getsockopt` for each remote holder at each tick. A put that is not late has no tick. Not timed.

**Test.** `tests/runs/test_polls_and_puts_go_on.py`: `test_a_put_waits_while_its_piece_leaves_the_kernel_s_buffer`.
