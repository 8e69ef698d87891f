# outside/08: a neighbour's named pipe hung `up`

**Found by** an independent tester (a model) of the guards, in 0.6.0.

**How it showed.** With DIR named through a link, `up` read `run.json` in every folder beside it, and waited for ever on
a pipe.

**Cause.** `original_of` compared an unresolved path with a resolved one, so it searched needlessly, and it read
whatever had the name.

**Fix.** The path is resolved. The search opens without blocking or following a link, and reads only a plain file of up
to 64 MiB.

**Cost.** None.

**Test.** `tests/runs/test_other_users.py::test_a_moved_run_resumes_whatever_its_neighbour_calls_a_manifest`.
