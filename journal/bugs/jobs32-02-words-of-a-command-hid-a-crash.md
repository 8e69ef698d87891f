# Another program's `|| true`, or a pipe in `bash -c`, hid a crash

`jobs32/02`, caused by the fix of `jobs31/02`.

**Found by** an independent tester (a model) of the fixes to jobs.

**How it showed.** With `(mkdir out || true) && python ocean.py | tee log`, a model that failed half-way gave the job the status 0.

**Cause.** Any `|| true` before a bracket forgave the model, and every quoted bar was taken for text.

**Fix.** It forgives only if nothing but a pipe follows, and outside substitutions. The argument of a shell's `-c` is read as a command. This
is still a reading of words, not a shell's parser: see `tools30/01` for what a script can hide.

**Cost.** None.

**Test.** `test_only_the_shells_own_words_count`, in tests/launch/test_hidden_exits.py.
