# A cell that no rank gives counts as masked

K66. Its other half, a date that never moves, is under `values5/06`.

**Found by** an independent reader (a model) of the manual's limits.

**How it shows.** Where ranks give only their own corners, a cell that all of them leave out by mistake is missing, with no error.

**No fix is possible.** Nothing then states the whole grid's mask. The registrations are byte for byte those of a model
that drops its tiles of land, as NEMO and MOM do. A cell that is in some rank's halo, and has no owner, is refused.

**Test.** Of that refusal: `test_a_cell_of_own_corners_that_is_only_in_halos_is_refused`.
