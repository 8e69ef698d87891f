# A finished `drain` struck again

`known/29`

**Found by** independent testing by a model before 0.4.0, and listed as a known issue.

**How it showed.** A paused broker woke and passed on its copy of the command, and the drained broker's next life
exited.

**Cause.** Only refusals were remembered.

**Fix.** A command that has been carried out is remembered with them.

**Cost.** None.

**Test.** `tests/simulator/test_drain_guards.py`.
