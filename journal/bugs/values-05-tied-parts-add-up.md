# A filled cell of a merge had the sum of two equally near parts

`values/05`

**Found by** an independent tester (a model) of regridded values.

**How it showed.** With `normalize = "cell"` and `fill = "nearest"`, a strip between land and sea got 200 from two
fluxes of 100.

**Cause.** Each tied part had the weight 1, and under `"cell"` nothing divides by the sum.

**Fix.** In a filled cell the weights are scaled to at most one whole cell. A plain mean would be wrong: sea and ice tie
everywhere, and their shares must add up.

**Cost.** One division whenever the fractions change.

**Test.** `tests/runs/test_shares_of_a_merge.py`.
