# A handler's put finished the greeting that a get was reading

`core14/06`

**Found by** an independent tester (a model) of the fixes to interrupts.

**How it showed.** A get raised `ValueError: negative buffersize in recv`.

**Cause.** The handler's call had read the rest of the greeting, and answered it. The get then asked for less than no bytes.

**Fix.** That counts as a broken connection, which is dialled again.

**Cost.** One dial.

**Test.** `test_a_greeting_that_a_handler_has_finished_counts_as_a_broken_connection` in `tests/wire/test_nested_reads.py`.
