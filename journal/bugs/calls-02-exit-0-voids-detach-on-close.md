# `sys.exit(0)` kept `detach_on_close` from detaching

`calls/02`

**Found by** an independent tester (a model) of the Python calls.

**How it showed.** The producer got `PeerLost`, with the advice to set `detach_on_close`.

**Cause.** Any exception in flight, `SystemExit(0)` too, made a close doubtful, and a doubtful close asked for no
detach.

**Fix.** `sys.exit(0)` is orderly, unless a signal's handler or an `except` block calls it. A doubtful close asks for
its detach too, which a supervisor's word then confirms or drops.

**Cost.** None.

**Test.** `test_a_close_that_was_meant_detaches`, in `tests/launch/test_what_counts_as_finished.py`.

**A second fix.** With `|` or `;` in the command, a close during another harmless exception did not detach, since the
command's status proved nothing. The rank now [records its own](jobs21-03-finally-behind-a-pipe.md), and asks for no detach
if it cannot. See `test_a_close_during_a_harmless_error_detaches_behind_a_pipe_too`, in `tests/launch/test_hidden_exits.py`.
