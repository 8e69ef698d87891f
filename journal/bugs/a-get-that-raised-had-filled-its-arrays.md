# A get that raised had already filled its arrays

`core6/04`

**Found by** an independent tester (a model) of the core, whose record of clients' calls met it in 2 runs of 10.

**How it showed.** A get raised `RunStopped` or `KeyboardInterrupt`, and its `out` arrays held the new step, wholly or by
half. A model that then writes its restart file saves forcing that it has not read.

**Cause.** A read is noted only after its arrays are filled (`core3/06`), and the note can fail. A signal can also come
between two fields. The journal of that fix named this as a cost, while the manual went on promising otherwise.

**Fix.** A get copies its arrays and masks just before it fills them, and puts them back if it raises.

**Cost.** One more copy, in time and memory, in each get with `out`. [The figures](../cost-of-the-fixes.md) have it.

**Test.** `test_a_get_that_raises_once_it_has_filled_its_arrays_puts_their_values_back` in
`tests/runs/test_calls_that_are_broken_off.py`.

**What failed.** Noting the read first needs no copy, but is the order that lost reads in `core3/06`. Blocking signals
does not help against the run's end.
