# Another `run.name` on one machine shifted that rank's cells

`tools20/01`

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** A third of each file was one place off, with status 0.

**Cause.** Each rank found its offsets from its own header, which has the name.

**Fix.** The name always takes 256 bytes, padded with NULs. At first that broke the drafts of 0.3.0, which do not say where their values begin; they
now keep the unpadded offset.

**Cost.** A netCDF-3 file is up to 256 bytes longer.

**Test.** `test_a_rank_with_another_name_for_the_run_writes_its_cells_in_their_places` in tests/apps/test_archive_keeps_its_meaning.py.
