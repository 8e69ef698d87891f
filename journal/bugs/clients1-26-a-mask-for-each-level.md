# A mask for each of 80,000 levels made brokers pass for dead

`clients1/26`

**Found by** an independent tester (a model) of the clients.

**How it showed.** Eight fields of 10,000 levels, each level with its own invalid cells, were read as time means. Each put
took seconds, sound brokers were called silent, and six puts had not ended after 45 s.

**Cause.** Planes that are invalid alike share a mask, and each plane's was compared with all before it. The fold and the
regridding did so inside a broker's turn. The put had a second such search, which the report had missed.

**Fix.** All three use `give_mask` in `regrid/block.h`, which tries the last plane's mask and then a hash table. Masks
keep their numbers, so pieces have the same bytes as before, and stored digests still match.

**Cost.** Where masks differ, one more pass over each, and a table of 32 bytes a plane.

**Test.** `tests/plan/test_a_mask_for_each_level.py`. Its put and fold took 15.5 s of processor time before the fix.
