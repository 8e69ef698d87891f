# Another map of the same size and date was ignored

`outside/17`

**Found by** an independent tester (a model) of the guards, and of what is assumed of other software.

**How it showed.** `check` said "goes on unchanged", and the next job read by the old weights.

**Cause.** The recorded digest was kept if size and date matched, as `tar` and `cp -p` leave them.

**Fix.** Each command that needs the digest reads the file.

**Cost.** One reading of each map by `check`, `up`, `run` and each `broker` that is started by hand.

**Test.** `test_another_map_of_the_same_size_and_date_is_noticed` in tests/runs/test_edits_and_the_users_files.py.
