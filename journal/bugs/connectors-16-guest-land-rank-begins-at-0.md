# A guest archiver's rank over land began at time 0

`connectors/16`

**Found by** an independent tester (a model) of the connectors.

**How it showed.** Attached in a run's eleventh year, it left a draft for every day since time 0, and no file appeared.

**Cause.** The brokers give a rank that needs no producer the run's first read as its oldest.

**Fix.** Before it attaches, a guest of several ranks works out from the status the earliest read at which a rank with
sources could begin. A rank without sources stores no earlier read, unless another rank has begun its file.

**Cost.** It still makes the earlier gets, which wait for nobody, and the few days of margin are named as left out.

**Test.** `tests/apps/test_archive_histories.py`, `test_a_guests_rank_over_land_begins_where_the_others_do`.
