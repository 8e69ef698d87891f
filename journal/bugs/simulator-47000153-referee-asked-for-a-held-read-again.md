# The simulator's referee asked again for a read that no rewind had forgotten

Seed 47000153, `--harsh --between`. It was no bug of the system.

**Found by** a developer (a model), among fresh seeds.

**How it showed.** `skipped: ('archive', 0, 'in') never got 3 of history (3, 6)`.

**Cause.** The ocean puts at every second step, and the archive, which takes no checkpoints, holds each put. It got t=3, which is
the put at 2, and the run then went back to 3. Such a reader goes back to its first read that holds a forgotten put, here t=4.
The referee went by the time of the get, and not by that of its put.

**Fix.** For a reader without checkpoints whose fields all hold, the referee goes by the put. Every other reader is judged as before.

**Cost.** None: only the simulator's referee changed.

**Test.** That seed, in tests/simulator/test_between.py.
