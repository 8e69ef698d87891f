# Unlabelled monthly means came half a month early

`archive/21`

**Found by** an independent tester (a model) of the archive and forcing files.

**How it showed.** Records dated on the 1st, with the month as bounds and no `cell_methods`, were interpolated as
snapshots. `archive/21` and `public/08` are one bug.

**Cause.** That is CF's default, which `clients1/03` had chosen. But a file that labels nothing does not show that it
follows CF.

**Fix.** The stand-in asks for `--stamped`. It does not if the records are held, or if the file labels other variables
and this one's name says nothing of a mean.

**Cost.** True snapshots in such files need `--stamped instant`.

**Test.** tests/bindings/test_totals_and_means.py, `test_an_unlabelled_record_at_an_end_of_its_bounds_is_asked_about`.
