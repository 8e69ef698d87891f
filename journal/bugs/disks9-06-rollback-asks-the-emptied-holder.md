# After a power cut inside a move, the emptied holder was asked for the digests

`disks9/06`

**Found by** a developer (a model), with `python -m tests.chaos.combinations --first 420200 --uneven --archive`. It depends on timing.

**How it showed.** With one disk lost, a producer's join was refused, since "neither holder's disk has their digests". One had them.

**Cause.** The shard's next holder had written its copy, but not yet its digests. With the newest copy it became the source. Its partner was the
first of the last two holders, whatever that one's disk had.

**Fix.** The partner is the last holder with the newer usable copy.

**Cost.** None.

**Test.** `test_so_it_is_if_the_next_holder_has_the_newest_copy_and_a_disk_is_lost`, in `tests/runs/test_digest_comes_first.py`. Its two cases with
near lost fail without the fix.
