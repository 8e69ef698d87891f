# No rank joins while a mean would lack a new mask's cells

**The problem.** 0.6.0 gave its seams no twins, so a mean that a rewind opened again [lacked the new mask's cells](bugs/operator-14-reopened-mean-lacks-cells.md).
A start mends that by an edit. Reading the code showed two ways round it. If the edit failed, as after a crash or on a full disk, the start only warned. And after a
rewind through running brokers, nothing was even tried. A test of each of these three gave the wrong mean.

**The rule.** Each start notes in `lone-seams.json` which such seams a cut can still reach. A rank's join raises `ConfigError` if a rewind has opened
one, so nothing is put or read. The remedy is `gridlink down` and a new start, whose edit then succeeds. The note names the count of edits, so any edit ends it.

| Option | Why not |
| --- | --- |
| Refuse the start | After a crash, the edit needs `up` and `down`, which would be refused too. It would also miss a rewind in mid-job |
| Refuse every join until the edit is made | A run that rewinds by itself would be stopped, though no rewind may ever come |
| Refuse only the reader's get | The producer's puts would by then have gone into the old seam |
| Decide at the join from the run file alone | It does not show whether the mean is past all cuts. And the start raises the folder's format, which for some seams is the only sign |

**Cost.** Only in a run with a rewind since its last edit, a join tries to read one small file.

**Test.** `test_a_mean_that_a_rewind_opens_again_has_the_cells_of_both_masks` in tests/runs/test_masks_that_an_edit_owes.py, with its three hindrances.
