# Puts gave up while a backlog was copied

`lines/02`

**Found by** an independent tester (a model) of the path of a put and a get.

**How it showed.** After a crash during a move, puts raised `NotSaved` after `lost`, though the manual allowed `stalled`.

**Cause.** No notice could reach the ranks, or the survey, from an epoch that had yet to begin.

**Fix.** [Work that advances](../waits-that-advance.md) no longer counts against `lost`.

**Cost.** A small message a second to each of the shard's ranks while the work lasts. Work that crawls is given up only after `stalled`.

**Test.** `tests/simulator/test_headway.py`: `test_calls_wait_while_a_new_holder_copies_the_shard`, and the next three.
