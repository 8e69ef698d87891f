# A rank's sign was removed while its earlier life counted as running

`K75`

**Found by** a model, by reading.

**How it showed.** It never showed in a run. Another rank could have said that it writes to another folder.

**Cause.** The next life removed all the rank's signs before it joined.

**Fix.** It removes them at its first post.

**Cost.** None.

**Test.** `test_a_frozen_rank_keeps_its_sign_until_its_successor_has_joined` in tests/apps/test_archive_fences_replaced_ranks.py.
