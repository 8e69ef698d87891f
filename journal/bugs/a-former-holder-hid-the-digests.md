# A former holder's old disk hid the digests after a power cut

**Found by** a model that read the code, as a lead. A developer (a model) reproduced it with real brokers.

**How it showed.** Before the first checkpoint, a holder was ended by SIGTERM, and left the shard on its disk. Later the near holder's disk
stuck, and the power failed. The replay of a step that had been read took other values, with no error. With a full disk for the stuck one,
the join was refused for no reason.

**Cause.** The old copy was the only one on any disk, so it became the rollback's source. An epoch hears two brokers, and the second
was the near holder. The far one, which alone had all the digests, was never asked.

**Fix.** If both of the last holders are back and fit, and no checkpoint needs a disk, another broker's copy of an earlier epoch is no source.

**Cost.** The shard goes back as far as if that copy had never been written.

**Test.** `test_a_former_holder_s_disk_does_not_displace_the_one_with_the_digests`, in `tests/runs/test_digest_comes_first.py`.

**Elsewhere.** Power cuts as a move begins gave no second version, with either holder leaving and either disk stuck, before or after a checkpoint.
The test beside it keeps those eight cases. What a move writes comes from a sealed holder, which has every step that was seen.
