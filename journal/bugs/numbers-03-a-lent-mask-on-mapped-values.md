# A get into a memmap changed the array that its mask was made from

`numbers/03`

**Found by** a developer (a model), who confirmed a lead that was handed on.

**How it showed.** A get into `np.ma.array(values, mask=land[1:-1])` changed `land` if `values` was a memmap or lay in a buffer. With ordinary values it is refused, as was `mask=land`.

**Cause.** Values with any `base` were taken for a slice, so the array passed for a view such as `big[1:-1]`. But a slice's base is always an array.

**Fix.** Such an array is no view, and is refused like any other. `.copy()` and `array[...]` are the ways forward.

**What is left.** If the mask too lies in a file or a buffer, it is still filled. A model that maps both means that, and no count of references says who else sees such memory.

**Tests.** `test_values_in_foreign_memory_change_a_lent_mask_only_if_asked_to`, and the next, in `tests/bindings/test_arrays_as_meant.py`.

**Since 0.6.0.** A get into a view does what `view[...] = field` does in numpy. That is documented, and no longer listed as a bug.
