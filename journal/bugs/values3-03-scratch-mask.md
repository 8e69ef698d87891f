# A scratch mask was refused

`values3/03`

**Found by** an independent tester (a model) of the fixes to values and files.

**How it showed.** A model that wrapped plain arrays in one mask, for each get alone, was refused once the missing cells changed.

**Cause.** The check between two gets took living values for a living masked array.

**Fix.** Before it refuses, it looks among the process's objects for a masked array that joins the mask to other values.
A weak reference to the `out` array would miss `big[1:-1]`, which is gone after the get while `big` lives on.

**Cost.** One pass over the garbage collector's objects, only in a get that changes a mask under which other values were filled.

**Test.** `test_one_scratch_mask_serves_arrays_that_are_masked_for_a_get_alone`.

**Undone.** The scan caused `values5/09` and `clients6/07`. A scratch mask also cannot be told from a land mask that the get would
spoil (`clients1/13`), and 0.4.0's manual asks for a mask for each array. So it is refused again, and that test is gone. Such a model
reads into its plain arrays, and finds the missing cells in `frame[name].mask`.

A second reader (a model) noted that the new test is the opposite of the old, and allowed it since the input is ambiguous. It
breaks a program that ran under 0.4.0, so the changelog has the upgrade step.
