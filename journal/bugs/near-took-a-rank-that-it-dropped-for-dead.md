# Near took a rank that it had dropped for dead

**Found by** reading the code, and shown in the simulator. A broker drops a live rank of its machine only after an error of its own.

**How it showed.** A `get(out=)` raised with `out` changed. Once that was mended, a successor got the same read without `repeated`.

**Cause.** Near took any closed connection for the rank's death. So it freed the pinned bundles, and took the read back.

**Fix.** It does both only if the rank has hung up. If a dropped rank is then killed within that build, the bundles of one read stay
until the broker ends.

**Test.** `tests/simulator/test_preemption.py`.
