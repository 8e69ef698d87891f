# A model in a plug-in could not start

`calls/05`

**Found by** an independent tester (a model) of the client libraries.

**How it showed.** Loaded by plain `dlopen`, its first call failed with an undefined symbol of Python's.

**Cause.** libpython came in with local symbols, which extension modules cannot see.

**Fix.** It is opened again as global before the interpreter starts.

**Cost.** None to speak of.

**Test.** tests/bindings/test_unusual_hosts.py.
