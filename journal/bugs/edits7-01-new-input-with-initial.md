# A new input with `initial` began at the run's beginning

`edits7/01`

**Found by** an independent tester (a model) of edits.

**How it showed.** An edit at t=200 added it. `next_time` was 0, and 21 frames came from the file. A file with a record for each
read of the lag was refused at every get.

**Cause.** An edit moves an input's first read, and every earlier time counted as an early read. In 0.4.0 `next_time` gave none
of them.

**Fix.** `Coupling.initial_reads` are as many as in a new run, and end at the first read. `next_time` and the records go by
them.

`get` and `due` still take earlier times, as in 0.4.0. A model that restarts from an older checkpoint has nothing else to read
there.

**Cost.** A file with a record for every time since the run began is refused for such an input.

**Test.** `tests/runs/test_what_an_edit_leaves_to_the_past.py`.
