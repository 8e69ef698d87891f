# A job deleted the user's folders whose names began with `before-edit-`

`lab/06`

**Found by** an independent tester (a model) of a lab's daily work.

**How it showed.** `DIR/before-edit-restarts/` was gone after the next start, with no word. So was a `DIR/handover/`.

**Cause.** `prune` removed all that a glob found, and `complete` took any `handover/` for its own.

**Fix.** Only the numbered folders of this run's edits are looked at, and one is removed only if every name in it is one that
an edit makes (`launch/edits/folders.py`). A handover counts only if it has a manifest. An edit whose folders hold anything
else is refused before it begins, by `check` too. The same mistake took `inheritance/`, `handover.draft/` and
`cluster.sqlite-*`.

**Cost.** A `before-edit-N/` into which a user has put a file stays whole, and takes its room.

**Test.** The first two of tests/runs/test_edits_and_the_users_files.py.
