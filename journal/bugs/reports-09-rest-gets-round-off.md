# Round-off gave the rest of a merge a share of the open sea

`reports/09`

**Found by** an independent tester (a model) of other couplers' bug reports.

**How it showed.** In the manual's own merge, land's 1e36 reached a tenth of the sea's cells, with a fraction of 1e-16.

**Cause.** `Merger._less_the_rest` kept any positive difference.

**Fix.** A share below the parts' round-off is 0. That is 1e-9 for computed overlaps. It is 1e-6 if a part has
`weight_by` or a map, since `cover` and `1 - cover` in single precision miss 1 by up to 6e-8, whatever dtype the field
declares.

**Cost.** A true share that small is dropped too. One more comparison whenever the fractions change.

**Test.** `tests/runs/test_shares_of_a_merge.py`, with covers in either precision, and a true sliver of land.
