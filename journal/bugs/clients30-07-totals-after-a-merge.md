# Totals were blended after `cdo merge`

`clients30/07`

**Found by** an independent tester (a model) of the clients and connectors.

**How it showed.** February's 28 mm was put as 29.4.

**Cause.** The history was not read past a merge, and CDO had left the label `time: mean`.

**Fix.** That history is the first variable's, unless a later command chose among the variables. Any other variable in
the units of an amount is refused, until its label or the history says which it is.

**Cost.** A true mean in metres that was merged behind a sum is refused too.

**Test.** tests/bindings/test_totals_and_means.py, `test_each_total_is_put_whole` and
`test_an_amount_that_may_have_been_summed_is_asked_about`.
