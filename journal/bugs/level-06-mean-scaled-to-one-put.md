# A saved mean was too small in partly valid cells, once its window had one put

**Found by** an independent tester (a model), with random edits of periods and masks.

**How it showed.** Puts became as rare as the mean's reads, as when daily puts become monthly. A cell that was valid for a third of the saved mean read 15 for 45.

**Cause.** The total was scaled to one step, and a plan of one step takes each cell as wholly valid or not at all.

**Fix.** Such an input's totals have two steps from then on, as those of uneven months do. A rewind or a later edit does not take that back, since saved totals and live plans depend on it.

**Test.** `test_a_partly_valid_mean_outlasts_an_edit_to_means_of_one_put`.
