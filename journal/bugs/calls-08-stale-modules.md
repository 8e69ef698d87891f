# With a full home, ranks ran the code from before a patch

`calls/08`

**Found by** an independent tester (a model) of the client libraries.

**How it showed.** A file that was edited in place was ignored by the ranks of every later job.

**Cause.** The outdated cache of modules stayed when no new one could be written.

**Fix.** It is removed, if ranks would not see the change by themselves. If that fails too, the job is refused, and told
to set `XDG_CACHE_HOME`.

**Cost.** Such ranks start without the cache.

**Test.** tests/launch/test_module_cache.py. The refusal has no test.
