# A guest's abandoned days stayed if its machine ran a plain broker

`tools50/03`

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** Machines shared no folder, and ran `gridlink broker` without `--share`. After a rewind from another machine, a finished guest's abandoned days never moved.

**Cause.** Only a broker with a `--share` looked at the archives as its job ended. The tests had called that step themselves.

**Fix.** Every `gridlink broker` does.

**Cost.** A plain broker looks for its folder's archives as it ends, and imports `RunHandle` as it starts: 0.11 s and 15 MB, in one local timing.

**Test.** `test_a_plain_broker_takes_back_a_guests_days_as_it_ends`, in tests/launch/test_archives_of_machines_apart.py, seen to fail without the fix.
