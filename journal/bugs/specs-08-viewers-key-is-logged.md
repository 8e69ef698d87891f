# The viewer's key was written to logs that others can read

`specs/08`

**Found by** an independent tester (a model) who checked the manual against the product.

**How it showed.** Any user of the host could read the run's fields.

**Cause.** The viewer printed its whole address, which `gridlink run` logs.

**Fix.** The key is printed only to a terminal. Otherwise the viewer names `DIR/NAME.url`, which only the owner can
read. The key is derived anew, so those in old logs open nothing.

**Cost.** A script that took the address from the output must read the file.

**Test.** `tests/apps/test_viewer_is_truthful.py`, `test_the_key_is_in_no_log`.
