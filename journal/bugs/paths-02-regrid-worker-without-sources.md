# A regrid worker with no sources hung the run

`paths/02`

**Found by** an independent tester (a model).

**How it showed.** A coarse reader of a small, fine region never got its first frame, and no error came.

**Cause.** Cells are dealt to workers by an estimate, so one run had no sources. Building its packer raised in a
callback, which the broker only logged.

**Fix.** Such a worker builds no packer, since nobody pulls from it. Every callback of a plan job, a coverage job and a
plan's loading now goes through `guarded`, which fails the waiting calls as a job's own exception does.

**Cost.** None.

**Test.** `tests/runs/test_regional_reader.py`, and `tests/simulator/test_planning_goes_wrong.py`, which raises in six
steps.
