# Two threads could read one rank's socket

**Found by** reading the code. It was shown with real sockets and a held thread, but never seen in a run.

**How it showed.** The broker closed a sound connection, for "a message or a body that is over the limit".

**Cause.** A turn may be any thread's, and a call that was put off can lend a socket in it. Meanwhile the main thread
reads outside any turn. It could take the start of a frame, and leave the rest to the line. Had it taken a whole
frame, the line would have counted one too many as handled, and a granted call could have overtaken a passed one.

**Fix.** Lending takes the lock for reading, and a read looks for a line under that lock.

**Test.** `tests/wire/test_lent_bodies.py`, `test_another_thread_lends_a_socket_as_the_main_one_reads_it`.
