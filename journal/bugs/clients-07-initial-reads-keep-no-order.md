# Reads from an `initial` file had no order

`clients/07`, `connectors/21`, `reports/16`, `connectors/10`

**Found by** the independent testers (models) of the clients, the connectors and users' reports.

**How it showed.** Such a read could be made at any time, and `next_time` passed over it, though not in a replay.

**Cause.** `Link.get` answered it before any check, and nothing counted it.

**Fix.** `EarlyReads` keeps their order within a life. No broker knows of them, so a life whose predecessor made no
later read is offered them again: a gap is worse than a repeat. The archiver and the stand-in still begin at the first
read that a producer feeds.

**Cost.** None.

**Test.** `tests/runs/test_where_an_input_begins.py`, its first two tests.

**What failed.** A test of merges had pinned the old answer of `next_time`. It now checks it before every read.

**Later.** A close now keeps the place among these reads: see `core2/02` and `core2/03`.
