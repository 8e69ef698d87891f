# A rank killed late in a recorded, C or Fortran get never received that read

`clients3/01`, `clients3/03`

**Found by** an independent tester (a model) of the clients and connectors.

**How it showed.** Its next life was told the read after, and the job exited with 0.

**Cause.** Both wrapped `Link.get`, and did their slowest work once the read counted as made: the recorder its fsync, the
bindings their copies, `fill`, `valid` and `fraction`.

**Fix.** `get` takes `keep`, which runs before the read is noted, and both work in it. The recorder's own note of a get
that had begun is gone.

**Cost.** That work holds the link's lock. A recorded get writes one file fewer.

**Test.** `tests/runs/test_work_inside_a_get.py`.
