# An edit let a masked halo become its rank's own

`values14/04`

**Found by** an independent tester (a model) of values.

**How it showed.** Ranks gave their own corners, and masked their halos. A redecomposition moved their border by `halo` alone. A saved step was then read with a column missing, and no error.

**Cause.** The fix of `numbers/04` passed a rank whose cells were as before, whichever of them it now owned.

**Fix.** All that the rank gave for the grid must be as before, `halo` too. Any other rank is compared with the old owners, as it was before that fix.

**Test.** `test_a_masked_halo_cannot_become_its_ranks_own_in_an_edit`.
