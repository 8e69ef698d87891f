# `conserve` refused a second-order map

`values21/05`

**Found by** an independent tester (a model) of the fixes to values.

**How it showed.** ESMF's `conserve2nd` map from a masked grid was taken for a runoff map.

**Cause.** It came from the fix of methods/08. A coastal row's slopes link cells that lie apart.

**Fix.** A map that conserves by negative weights is not judged by single links. The checks of where most of its cells
lie, and of its cover, still apply.

**Cost.** `check` reads such an input's weights once more.

**Test.** tests/plan/test_conserve_after_routing.py, `test_the_slopes_of_a_second_order_map_move_nothing`.
