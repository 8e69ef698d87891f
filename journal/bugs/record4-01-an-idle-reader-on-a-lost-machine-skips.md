# An idle reader that was lost with its broker could skip a read

`record4/01`

**Found by** an independent tester (a model) of the record of clients' requests.

**How it showed.** A reader died between two gets, together with its machine's broker. Its next life began one read past `next_time`, with no error.
It needed checkpoints or synced puts.

**Cause.** A rank that notes its reads may make the next with no further write. Without its word, that read was taken to be in doubt (`Cursor.advance`),
though far had confirmed no get for it.

**Fix.** That of [`reads31/under-way`](a-first-get-may-skip-the-get-under-way.md).

**Cost.** None.

**Test.** The second in `tests/simulator/test_gets_under_way.py`, seen to fail without the fix.
