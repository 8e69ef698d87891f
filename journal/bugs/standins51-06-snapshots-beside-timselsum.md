# Snapshots in metres were refused beside `timselsum`

`standins51/06`

**Found by** an independent tester (a model) of the changes to the stand-in. It was a regression of the fix for `timselmean`
(`clients40/04`).

**How it showed.** Ice thickness with `time: point`, which CDO had merged behind totals of `timselsum` with no bounds, was refused as
a possible total. `--stamped instant` did not help.

**Cause.** `timselsum` now counted for every variable of the file.

**Fix.** The change was [undone](standins52-guesses-that-were-undone.md), after a narrower one had failed too.

**Cost.** The bug that it had fixed is open again.

**Test.** `test_snapshots_in_a_later_variable_stay_so_whatever_wrote_the_file`, in tests/bindings/test_totals_and_means.py. It was
seen to fail without the fix.
