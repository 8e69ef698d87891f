# `TR` normalizations corrected areas that OASIS leaves

`clients30/05`

**Found by** an independent tester (a model) of the clients and connectors.

**How it showed.** A uniform 100 arrived as 500 in a strait that the model had narrowed to a fifth. OASIS3-MCT 5.2 gives
100.

**Cause.** OASIS applies a ratio of areas only between 0.8 and 1.2, and none in a cell round a pole.

**Fix.** So does Gridlink.

**Cost.** An `rmp_` file that an earlier release computed keeps its weights until it is deleted.

**Test.** tests/oasis/test_weights_of_odd_grids.py, `test_true_areas_correct_by_under_a_fifth`.
