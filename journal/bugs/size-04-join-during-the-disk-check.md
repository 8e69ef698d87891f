# Joins failed while a resumed run read its disk

`size/04`

**Found by** an independent tester (a model) of full-size and long runs.

**How it showed.** After `down` and `up` with a large backlog, `join` raised `NotSaved`. `size/04` and `lines/09` are one bug, found twice.

**Cause.** A holder checks every kept step before its epoch begins, and told nobody.

**Fix.** [Work that advances](../waits-that-advance.md) no longer counts against `lost`.

**Cost.** A small message a second to each of the shard's ranks while the work lasts. Work that crawls is given up only after `stalled`.

**Test.** `tests/simulator/test_headway.py`: `test_a_join_waits_while_a_resumed_run_reads_its_disk`.
