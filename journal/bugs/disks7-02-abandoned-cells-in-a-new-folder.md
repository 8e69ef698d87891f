# A new archive got cells of an abandoned history

`disks7/02`

**Found by** an independent tester (a model) of the fixes to disks and backups.

**How it showed.** After a restore, the first day in a new `--out` had half its cells from each history. No release had it.

**Cause.** The second fix of `experiments/06` copied any cells that a rank had agreed to. The abandoned history had left such a note, and its
rank had yet to join and withdraw it.

**Fix.** A note counts by the same rule as a mark: only once its rank is past that read in this history.

**Cost.** A status request.

**Test.** `test_a_new_folder_gets_no_cells_that_only_the_abandoned_history_agreed_to`.
