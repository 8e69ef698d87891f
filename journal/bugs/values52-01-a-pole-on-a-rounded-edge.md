# `SCRIPR CONSERV` doubled the flux round a pole

`values52/01`

**Found by** an independent tester (a model) of the change to straight edges, of which it was a regression.

**How it showed.** A rotated globe with corners in single precision put 280 everywhere. With `DESTAREA`, 543 cells of a 1° grid got
too much, up to 560, and the job exited with 0. Of 737 random rotated globes, 169 showed it.

**Cause.** The true pole lay on the grid's seam, whose two copies were rounded differently. An edge crossed the pole only if it spanned
180° to within 1e-10°. These spanned 179.999994° or 179.99928°, so the cells on both sides claimed the same half of the cap. No weight
was negative, so the map did not fall back to great circles.

**Fix.** Straight edges [are undone](scripr-differs.md). The tester tried a tolerance of 0.01°, which left 10 of 370 globes wrong.

**Cost.** Edges differ from OASIS's again, as in 0.6.0.

**Corners short of the pole.** An arcsine in single precision may put a polar corner at 89.980°. The tester saw 262 cells off from such a grid with
straight edges, and 22, with up to 527 for 280, with great circles. Now, if cells with a corner within 0.03° of a pole overlap by more than rounding, those
corners are put on it (`oasis/planning/poles.py`). Moving them always would flatten the last row of a grid finer than 3 km. Sources that still overlap are
refused. Targets are not, since a halo may overlap. Tests: `test_a_corner_that_an_arcsine_left_short_of_a_pole_is_covered_once` and the two after it.

**Test.** `test_a_pole_on_an_edge_in_single_precision_is_not_covered_twice`, in tests/oasis/test_corners_by_a_pole.py. It was seen to
fail with straight edges.
