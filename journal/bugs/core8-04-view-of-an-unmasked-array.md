# A get into a view sets no mask, if the array had none

`core8/04`, open.

**Found by** an independent tester (a model) of the core and the clients.

**How it shows.** After `big = np.ma.zeros(...)`, a get into `big[1:-1]` leaves NaN in the missing cells of `big`, unmasked.

**Cause.** Such an array has no mask to share, and a slice keeps no reference to it. The mask goes to the view alone, as with numpy's assignment.

**Tried.** Refusing it. But with `big = np.ma.array(raw)`, `big[1:-1]` has the same attributes and bases as `np.ma.array(raw[1:-1])`, which is
right input: the interior of a model's array, with a mask of its own. So the manual now says to set `big.mask = False` first.

**Weighed, and not built.** A search of the process could find `big`, and give it a mask. But it would give one to every unmasked array over those values,
and each would then have a mask that later gets into the others do not set. It would also miss `big` in silence after `gc.freeze()`, as in `values5/09`.
As a ground for refusal, the same search would stop a model that keeps `inner = big[1:-1]` and looks only at `inner`, which is right.

**Test.** An expected failure in tests/known_issues/test_values.py.

**Open.** 0.6.0 stopped listing what is left, as being numpy's behaviour. It is listed again, with an expected failure in tests/known_issues/test_values.py.
A refusal was then built, and undone: see `clients1/13`.

**A fix that refuses nothing was built, and not kept** (paths/one-mask-for-all-views.patch). The first get into a part of a block
of memory searched for all the masked arrays over it that had no mask, and gave them one between them. The expected failure then
passed. But on real brokers two right programs went wrong in silence, and one became slow:

| Program | Before | With it |
| --- | --- | --- |
| Keeps `-big` from between two gets into `big[1:-1]` | It stays as it was | It loses the later read's missing cell |
| Wraps `raw[1:-1]` twice, and masks a cell in the first | The cell stays masked | A get into the second unmasks it |
| Gets into a slice of a new array at each step | 1 ms of CPU a step | 15 ms, in a process that has loaded xarray |

The first follows from any way of giving `big` a mask, since numpy shares that with `-big`.

**Replaced** by [one rule for masks](../masks-in-out.md), which ends what was open here. Its tests are in tests/runs/test_masks_in_out.py.
