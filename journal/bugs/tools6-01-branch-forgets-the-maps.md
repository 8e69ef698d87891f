# A branch did not notice a map that was written anew

`tools6/01`

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** The branch's first lagged read had half its flux, with no error.

**Cause.** The branch had no `maps.json`, so the new contents were not checked as an edit.

**Fix.** A branch gets its parent's digests of the maps.

**Cost.** None. A branch that 0.4.0 made and never started still takes its maps as it finds them.

**Test.** `tests/runs/test_what_an_edit_must_notice.py`.
