# A model that closed as it crashed lost its archiver

`connectors/07`

**Found by** an independent tester (a model) of the ready-made components.

**How it showed.** With `finally: link.close()`, one crash left 5 files of 30, and "All components finished".

**Cause.** The close ended the archiver's stream before the supervisor knew of the crash. Only the crashed component was
restarted.

**Fix.** A close that is made with an exception on its way ends nothing until the process has exited with 0. After a
plain close, as in Fortran, readers may already have had `EndOfStream`. `FalseEnds` finds those that had caught up, and
they are restarted too. If one cannot be, or may have lost steps, the run exits with 1. See [closes](../closes.md).

**Cost.** Without `run.end`, a crash after a model's true last close looks the same, and can restart its readers or fail
the run for nothing.

**Test.** The first five tests of `tests/launch/test_closes_and_restarts.py`.

**Wrong guesses.** At first two machines restarted each other's components in turn, so each closed life now counts once.
A restarted reader was expected to fail by itself if its steps were gone, but `next_time` skips them in silence, so the
supervisor compares the positions, after the reader's close is void.
