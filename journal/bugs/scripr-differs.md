# `SCRIPR` weights differ from OASIS3-MCT's

K25, open.

**Found by** a developer (a model), in [comparing the two](../oasis.md).

**How it shows.** By up to 0.1 on coarse grids: at ties, seams, curved edges and a few cells of a reduced grid.

**Cause.** The weights are Gridlink's own. Its edges of curvilinear cells are great circles, where SCRIP's are straight in
longitude and latitude. OASIS leaves ties to rounding, and drops some cells at seams.

**Not tried.** Only SCRIP's own arithmetic would give its ties. An existing `rmp_` file is used as it is.

**Test.** An expected failure in tests/known_issues/test_blends_and_shares.py shows the edges, from geometry alone. Ties and seams have
none, since only OASIS's own results could say what to expect.
