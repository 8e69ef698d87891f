# Lazy and nested arrays lost their masks

`clients/10`, `clients1/21`

**Found by** an independent tester (a model) of the clients.

**How it showed.** The 1e20 under the mask of a dask array, a deque of levels or a list of rows arrived as valid data.

**Cause.** numpy's conversion drops those masks, and `numpy.ma` looks only one level into a list.

**Fix.** `client/gathering.py` computes a lazy array, and stacks any sequence with its masks, at any depth.

**Cost.** None for a dict of numpy arrays.

**Test.** `tests/bindings/test_arrays_as_meant.py`, `test_masks_survive_in_lazy_and_nested_fields`.
