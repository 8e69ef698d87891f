# guards21/04: a neighbour's nested brackets crashed `up`

**Found by** an independent tester (a model) of this release's guards. 0.6.0 has it too.

**How it showed.** A restored run searches its neighbours for its original. A `run.json` of deeply nested brackets there
gave a traceback.

**Cause.** The fix of [outside/08](outside-08-a-neighbours-manifest.md) bounded the file's kind and size, but the decoder
raises `RecursionError` for depth.

**Fix.** Such a file is passed over, like any other that is no manifest.

**Cost.** None.

**Test.** `tests/runs/test_other_users.py::test_a_moved_run_resumes_whatever_its_neighbour_calls_a_manifest[brackets]`.
