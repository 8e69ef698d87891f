# A get filled arrays that shared memory

`clients1/13`, `clients1/18`

**Found by** an independent tester (a model) of the clients.

**How it showed.** Two masked arrays made from one land mask both got the last field's mask. Two fields read into one
array both had the last one's values, and an array with a stride of 0 kept one row. A hard mask was only added to.

**Cause.** `check_out` looked at each array alone, and only at its shape and dtype.

**Fix.** Arrays and masks of one get that overlap one another, or themselves, are refused before the read is made. So is
a read-only mask. A hard mask is set like any other.

**Cost.** A get with several `out` arrays sorts their addresses. A model that read unwanted fields into one scratch
array must leave them out.

**Test.** `tests/bindings/test_arrays_as_meant.py`, `test_a_get_fills_only_arrays_that_can_hold_their_fields`.

**Not done.** Giving each array a new mask would spare the model's land mask, but a view such as `big[1:-1]` must write
through to its parent's, and numpy does not tell the two apart. It would also leave views that were taken earlier with a
stale mask, in silence. So the mask is still set in place.

**Between two gets.** The process remembers, weakly, which values it has filled under each mask. A get that would change
the mask of other values that still exist is refused, and can be made again. Masks that never change may still be shared.
It costs a look-up for each masked `out` array. Test: `test_a_get_leaves_an_earlier_array_that_shares_its_mask_alone`.

**In Fortran and C** fields that share their `values` are refused too. One `valid` or `fraction` for several fields is
ordinary there, so it is an error only at a get where they differ: `test_fields_of_a_get_share_only_what_they_agree_in`.

The check between two gets refused a scratch mask: see `values3-03-scratch-mask.md`.

**A borrowed mask is refused.** `np.ma.array(values, mask=land)` is the same program whether `land` is to be kept or to be
filled, so no guess serves both. A get that would change such a mask now raises, and the model says which it means, by `.copy()` or by `array[...]`. The
mask's reference count says whether anything else can see it; one that nothing can is marked as the array's own for good.
Test: `test_a_get_leaves_the_array_that_a_mask_was_made_from_alone`. The cost: a model that keeps its mask under a second name, or
takes views before the first get, is refused until it says so. So is a scratch mask, which is the same program.

**The scan of the garbage collector's objects is gone**, since its only job was to let a scratch mask through. It missed frozen objects
(`values5/09`, found by an independent tester (a model) of values and files), and found the frame pool's own (`clients6/07`).

**A wrong guess.** The mark was at first numpy's own `sharedmask`. But numpy clears that for a result such as `-frame["x"]`, which does share
its mask, so a get into it changed the kept frame's (`core7/06`, found by an independent tester (a model) of the core). The mark is now an attribute
of Gridlink's. Test: `test_a_kept_frame_keeps_its_mask_and_a_kept_mask_follows_if_asked_to`.

**What is left.** An array with views for both values and mask is in every attribute like `big[1:-1]`, and writes through. And a result such as `-sst`
that is made after the first get into `sst` follows its mask, as a view would. Refusing every mask that anything else can see would close both. But it would refuse
every view, and any array of which a stray `row = sst[0]` is alive when its missing cells first change.

Views from before the first get are no longer refused: see `numbers-01-whole-views-were-refused.md`.

**A last trial, not kept.** That fix's count of references was applied to every array, views too, on real brokers. It refused all 952 gets that
would change a lent mask, where the code that stands refuses 138. But it also refused all 136 gets of models that give an array a mask of its own and keep
its name, as in `np.ma.array(state[1], mask=missing[1])`, and `array[...]` was no longer a way forward. Those follow 0.4.0's manual, and mean `missing` to be
filled. They differ from the wrong programs only in a variable's name, so no rule can serve both.

**Open.** 0.6.0 stopped listing what is left, as being numpy's behaviour. It is listed again, with an expected failure in tests/known_issues/test_values.py.

**A refusal was built, and undone** (paths/views-refused-by-a-search.patch). It searched the process's masked arrays for
a slice's parent, once for each view's memory. An independent tester (a model) of that change found:

- `values31/04`: a get into `history[n]` searched at every step. Twenty fields took 117 ms of CPU, and 1 ms before.
- `values31/14`: right gets were refused, if the model had a name for `sst.mask`, or for a row of an array with no mask.
- `values31/03`: `sst.T`, `sst.reshape` and a slice that had a name still changed `land`.

numpy keeps no note of who made a mask, so `missing = sst.mask` and `mask=land` leave the same objects. The bug stays
open. tests/bindings/test_views_of_masked_arrays.py holds the right gets.

**No fix is possible that spares right programs.** These two differ only in a name, and leave the same objects and references:

```python
land = np.zeros((2, 4), bool)  # is to be kept
missing = np.zeros((2, 4), bool)  # is to be filled, as 0.4.0's manual has it
link.get("in", t, out={"x": np.ma.array(state[1:-1], mask=...)})  # land, or missing
```

A get can set that mask, leave it, or refuse. The first is wrong for one program, the second for the other, and the third stops the right one.

**Replaced** by [one rule for masks](../masks-in-out.md), which ends what was open here. Its tests are in tests/runs/test_masks_in_out.py.
