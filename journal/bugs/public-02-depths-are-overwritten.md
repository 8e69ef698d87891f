# New levels overwrote a store's depths

`public/02`

**Found by** an independent tester (a model) of inputs made from public bug reports.

**How it showed.** 5, 50 and 500 m became 2, 20 and 200 m.

**Cause.** Both axes were called `level_3`.

**Fix.** An axis keeps the name under which it was first archived, in `levels.json`, and a new axis gets the next free one.

**Cost.** None.

**Test.** `test_a_field_on_other_depths_leaves_the_stored_ones` in tests/apps/test_archive_keeps_its_meaning.py.
