# An interrupt passed for a malformed message

**Found by** CI. Some dozens of earlier whole runs had passed.

**How it showed.** `test_a_put_that_is_tried_again_with_other_values_has_one_version` raised `KeyboardInterrupt` at a
put's 166th line, made the put again, and was told that "puts go in order". The first put had returned as if nothing had
happened. For a user, a Ctrl-C or a handler's `sys.exit` would have been ignored.

**Cause.** The C code that reads frames turned every error of the decoder into `Refused`, which only closes a connection.
The decoder is C too, so no handler should run there. But `InputSpec.__post_init__` is one line of Python, and the
message with which a direct consumer dials has an `InputSpec`. That message comes about once a second in the test, and
the interrupt had to fall on that line. CI's output does not name the line: this is the only one that was found to give
its symptom.

**Wrong guesses.**

- The progress thread takes the lock between its release and the put's `except`. A thread that spun on such a lock never
  got in, in 328,000 tries.
- The interrupt fell in a finalizer. That gives the same failure, but with a warning that CI's output lacked.
- Repeating the test 138 times, and some thousands of interrupts at random lines, showed nothing.

What found it was to interrupt each place the first time that any put comes to it, while connections were dropped at
random. That reached about 900 places, where a quiet put has 230.

**Fix.** `Channel.raise_for` judges the error, and passes a handler's on. The same search of the code found that
`CallerChannel.flush` and `Waker.arm` swallowed a watchdog's `TimeoutError`, and the second also a `ValueError`.
`Waker.ring`, `Channel.give_up_sending` and `Poller.hang_up` had the same form, and were changed without a test.

Two more came from reading `Link.put`:

- A replay may jump to the first unsaved step. If that put was interrupted, making it again was refused.
- After `abort` in a handler that returns, the call ended in errors such as "I/O operation on closed epoll object".

**The first fix caused a segmentation fault,** `core14/04`, which an independent tester (a model) found. It wrapped the
decoder in Python, so a handler could run in the middle of any read, and its own get then read the same channel. Python
now runs only once decoding has failed. A read inside a read, which TLS and that one line still allow, is refused, and
counts as a broken connection. `tests/wire/test_nested_reads.py` shows that.

**Cost.** None on the usual way.

**Tests.** `tests/runs/test_interrupts_on_rare_ways.py`, and the `abort` case in `test_handlers_that_return.py`.

**Two tests were changed,** and a second reader found them as strict.
`test_a_handler_s_timeout_error_comes_out_of_a_put_wherever_it_is_raised` failed once, when its error fell in a
`WeakSet`'s finalizer. It now excuses an error that Python itself reports as dropped. `interrupted_at` turns the collector
off while it counts lines.
