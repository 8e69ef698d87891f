# The `initial` reads lost their place in a replay, and after a close

`core2/02`, `core2/03`

**Found by** an independent tester (a model) of the fixes to the core.

**How it showed.** A replay that followed `next_time` read 0, 1, 6, 7. After a clean close, the file's reads were
offered again.

**Cause.** Past the file's last read, `EarlyReads` fell back on the earlier life's cursor. And it kept its place only in
the process.

**Fix.** A life that has made such a read goes on from it. `Close` tells the holders how far it came.

**Cost.** One optional field in a cursor.

**Test.** `tests/runs/test_where_an_input_begins.py`,
`test_a_life_that_makes_the_initial_reads_again_skips_none_after_them` and
`test_a_close_keeps_the_place_among_the_initial_reads`.
