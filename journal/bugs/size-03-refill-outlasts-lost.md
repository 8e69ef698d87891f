# A resumed job failed while a lost disk was refilled

`size/03`

**Found by** an independent tester (a model) of full-size and long runs.

**How it showed.** `join` raised `NotSaved` during the copy, and the chain ended.

**Cause.** Nothing told ranks that an epoch which had yet to begin was advancing.

**Fix.** [Work that advances](../waits-that-advance.md) no longer counts against `lost`.

**Cost.** A small message a second to each of the shard's ranks while the work lasts. Work that crawls is given up only after `stalled`. The
job still begins only once the copy is whole.

**Test.** `tests/simulator/test_headway.py`, for a copy and for a resumed join.
