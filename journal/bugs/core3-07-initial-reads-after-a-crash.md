# After a crash, the reads of an initial file were offered again

`core3/07`

**Found by** an independent tester (a model) of the core.

**How it showed.** A rank without checkpoints read four steps from its `initial` file and was killed. `next_time` was 0.

**Cause.** The fix of `core2/03` told the holders of those reads only at a close.

**Fix.** Each get tells them of the one before (`core4/02`). A life may still begin at the first read that a producer answers,
and so pass the file by: nothing is lost by that, and a model with its own initial state relies on it.

**Cost.** One message for each such get.

**Test.** `tests/runs/test_where_an_input_begins.py`, `test_a_crash_keeps_the_place_among_the_initial_reads`.
