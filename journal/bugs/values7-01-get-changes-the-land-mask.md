# A get overwrote the land mask of an array whose values were a masked array

`values7/01`

**Found by** an independent tester (a model) of the fixes to values.

**How it showed.** A get into `np.ma.array(file["h"][:], mask=land)` set `land` to the read's missing cells, with no error.
So did one into `np.ma.array(state[0], mask=land[:4])`.

**Cause.** The fix of `clients1/13` took any array whose base is a masked array for a view of it, though that base had
another mask or none.

**Fix.** It is a view only if it shares that base's mask, or rearranges that base and has a view of a whole mask. The second clause is for
`big.reshape(...)`, whose base numpy sets past `big`, to the array that gave `big` its values.

**A wrong guess.** At first a view of a whole mask was enough. But numpy also makes one of a `land` that was read from a file.

**Cost.** Such a program is refused until it gives `mask=land.copy()`.

**Tests.** `test_a_get_leaves_the_array_that_a_mask_was_made_from_alone`, and against too wide a fix
`test_a_reshaped_view_sets_the_mask_of_its_array`.

**What is left.** Values and mask that are both slices are in every attribute like `big[1:-1]`, which must write through.
Transposed masked values with `mask=land.T` are likewise like `big.T`. See `clients1/13`, and tests/known_issues/test_values.py.
Counting the mask's references does tell them from `big[1:-1]`, but not from right input; that trial is under `clients1/13` too.

**Open.** 0.6.0 stopped listing what is left, as being numpy's behaviour. It is listed again, with an expected failure in tests/known_issues/test_values.py.
A refusal was then built, and undone: see `clients1/13`.

**Replaced** by [one rule for masks](../masks-in-out.md), which ends what was open here. Its tests are in tests/runs/test_masks_in_out.py.
