# A branch replaced an empty private folder with one that all could read

`tools20/10`

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** Mode 700 became 755, so the branch's archive and logs were open.

**Cause.** The draft is renamed over the folder, so that the branch appears whole.

**Fix.** The draft first takes that folder's mode, group and extended attributes.

**Cost.** None.

**Test.** The second of tests/runs/test_names_and_folders_used_again.py.
