# A guest archiver's rank over land began at time 0

`connectors/16`

**Found by** an independent tester (a model) of the connectors.

**How it showed.** Attached in a run's eleventh year, it left a draft for every day since time 0, and no file appeared.

**Cause.** The brokers give a rank that needs no producer the run's first read as its oldest.

**Fix.** Such a rank writes nothing, and no file waits for it: see `journal/ranks-without-sources.md`.

A first fix had it store no read before the earliest that the status allowed. The files still waited while it made ten
years of gets.

**Cost.** See there.

**Test.** `tests/apps/test_archive_histories.py`, `test_a_guests_rank_over_land_begins_where_the_others_do`.
