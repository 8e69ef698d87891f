# A recorded rank without cells crashed at a repeated read

`recording/01`

**Found by** an independent tester (a model).

**How it showed.** "Cannot determine count if itemsize is 0".

**Cause.** `np.frombuffer` was given a layout of no bytes.

**Fix.** The array is made with its shape.

**Cost.** None.

**Test.** `test_a_rank_without_cells_makes_a_read_again` in tests/runs/test_recording_keeps_each_jobs_past.py.
