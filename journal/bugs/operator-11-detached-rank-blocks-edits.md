# One detached rank made a run without cuts refuse every edit

`operator/11`

**Found by** an independent tester (a model) of edits, backups and the upgrade.

**How it showed.** "only some ranks are done", after each finished job.

**Cause.** The sources of the detached rank counted as needed, though their steps were rightly released.

**Fix.** They do not count while the consumer keeps its cells.

**Cost.** None.

**Test.** `test_a_detached_rank_stands_in_the_way_of_no_edit` in tests/runs/test_reads_that_an_edit_owes.py.

**What failed.** The first fix let another rank take the detached one's cells, at its join or in a second edit, and read them
as invalid. `Level.pins_cells` now refuses both.
