# A moment without memory spoiled a time mean

`leads/11`

**Found by** an independent tester (a model), following earlier leads.

**How it showed.** The far holder met its limit of address space in a window's last fold. When the near holder crashed
later, the mean was lost.

**Cause.** `TimeReducer._fold` put an empty blob in place of the pieces after any error.

**Fix.** It keeps the pieces, and tries again twice a second. Only pieces that are damaged on both holders give the empty blob.

**Cost.** None.

**Test.** `test_a_fold_that_is_short_of_memory_keeps_its_pieces`, in the simulator.
