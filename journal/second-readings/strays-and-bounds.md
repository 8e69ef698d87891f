# Second reading: stated strays, bounded means, second-order maps and inferred cells

| Test that was changed | Verdict |
| --- | --- |
| The known issue of `conserve`, now `test_a_map_that_moves_a_little_is_refused_whatever_it_lacks` | As strict: the same two maps, then the right value after the remedy |
| The known issue of a run of 0.4.0, now `test_a_run_that_0_6_0_gave_weights_that_lose_it_must_state_strays` | As strict: the refusal, then both remedies |
| The known issue of polar corners, now in `test_corners_by_a_pole.py` | Stricter: both poles, and 1e-9 for 0.01. Eleven published grids pass unchanged |
| Refusals in `test_conserve_after_routing.py` come from a copy of the brokers' search | Weaker: no test had brokers refuse `conserve`. `test_stating_strays.py` now has one |
| `test_dense.py` deals pairs of rows, and `fuzz/data_plane.py` has 32 columns | Sound. Both still assert that sums are begun, and the 0.85 is unchanged |
| `simulator/test_changeover.py` patches `_BOUNDED` | Sound, but no fault then met a changeover of the bounds alone. `test_changeover_of_bounds.py` now does that, with regrid workers too |
| `strays = "drop"` in the chaos scenario | No draw, limit or seed changed. But no fault then met the search. `simulator/test_strays_search.py` now does that |
| `strays = "drop"` in `every_key.py`, `rivers()`, `test_strays_in_a_map.py` and `test_single_precision_seam.py` | Sound: the first three lose totals on purpose, and the last tests what a shard is told without a search |
| The clip in the formula of `test_merges_of_many_fields.py` | Sound: it is still compared to the bit |
| `test_ranks_with_their_own_corners_may_mask_their_halos_and_leave_land_blank` | It passed a total that was lost on the blank cell. That is now asserted to be refused |

| Change | Verdict |
| --- | --- |
| Maps of `cdo gencon2` are refused | Right for CDO 2.1.1's files, also in a part of a merge. `gencon` and ESMF's `conserve2nd` pass. A run that 0.7.0 began on one goes on |
| Inferred cells are no fault | Agreed. The test shows two grids with the same centres whose cells differ by half |
