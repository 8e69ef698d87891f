# A rewind repeated reads between puts that it had not forgotten

`operator/16`

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** A lagged `between` reader without checkpoints went on from the cut, with `repeated` false, though
`rewind` had printed a later time.

**Cause.** Three places each had their own idea of where it goes on.

**Fix.** All use `Coupling.goes_on_at`.

**Cost.** None.

**Test.** `test_a_rewind_repeats_only_the_reads_between_puts_that_it_forgets`, in `tests/runs/test_closing_puts.py`.
