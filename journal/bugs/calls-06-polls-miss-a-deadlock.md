# Polls of a second missed a deadlock

`calls/06`

**Found by** an independent tester (a model) of the client libraries.

**How it showed.** Two models that waited for each other got no error if one looped on `get(timeout=1)`.

**Cause.** A cycle needed the same tickets in two surveys, and each poll reset `stalled`.

**Fix.** A wait is known by its life, its read, and how far the rank has put and read. A get says whether its timeout is under a second, and
the second longer one in a row counts as blocked. A cycle of briefer polls raises `PeerStalled` once it has not moved for `stalled`, if all
that its ranks poll for lies behind it.

**Cost.** A loop that retries with a second or more, and meant to give up later, may now get `Deadlock` first, as the manual said. It also ended healthy runs:
[`guards21/01`](guards21-01-false-deadlock-of-polls.md).

**Test.** `tests/simulator/test_polls_meet_errors.py`.
