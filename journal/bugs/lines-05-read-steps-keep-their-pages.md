# Steps that had been read kept their memory

`lines/05`

**Found by** an independent tester (a model) of the path of a put and a get.

**How it showed.** With a budget of 256 MiB and everything read, a machine kept 685 MiB of shared memory. The same cause left no room for a
model that grew after a spill (`K29`).

**Cause.** A freed slot served only its own rank, and the budget counted only live steps.

**Fix.** Each second a broker adds up the pages of its ranks' segments and its inbox, and its heap's peak. Over the budget, it has the ranks
release their free slots, trims its inbox and heap, and copies the last pieces out of the segments of ranks that have left.

**Cost.** An `fstat` a second for each rank. After a release, puts fault their pages in again. A run within its budget releases nothing.

**Test.** `tests/runs/test_pages_go_back.py`. The simulator zeroes what is released.

**Rejected.** The holder could release a slot itself, but it may let go of one before the rank has heard that its put is saved, and the rank
would then repeat zeros. Releasing every slot as it is freed would slow every put.

**Left.** A model that grows faster than steps can be written may still meet its limit. No budget can know of a limit that the kernel does
not show (`failures/11`), and none was promised. Version 2 of cgroups has been tried only as a made-up tree.
