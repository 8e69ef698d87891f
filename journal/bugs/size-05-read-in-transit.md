# A large read in transit gave `PeerLost`

`size/05`

**Found by** an independent tester (a model) of full-size and long runs.

**How it showed.** An archiver blamed a healthy ocean rank while its own link was full of that very read.

**Cause.** As [`size/07`](size-07-slow-guest-ends-the-run.md), from the reader's side.

**Fix.** [Work that advances](../waits-that-advance.md) no longer counts against `lost`. That covers folds, regrid workers and spilled steps
too.

**Cost.** As `size/07`.

**Test.** `tests/simulator/test_headway.py`, which has spilled steps and regrid workers as well.

**What failed.** At first each survey judged progress afresh. Between two stages, as when a worker had all its rows, it saw none, and failed the get
at once. It now remembers the last.
