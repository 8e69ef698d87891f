# A get sets only a mask that is the array's own

**The problem.** numpy shares masks silently, and a get into `out` must set one. 0.7.0 guessed from bases and strides whether an
array was a view of a masked array, whose mask it should set. A slice with a lent mask looks the same, so a get
[changed the land mask](bugs/values7-01-get-changes-the-land-mask.md). A view of an array that had no mask yet
[left unmasked NaN in its parent](bugs/core8-04-view-of-an-unmasked-array.md). Three earlier fixes each broke a right program.

**The rule.** A right and a wrong use have the same objects here, so the model has to say which it means. A get refuses to change a mask that
anything else can reach, and to put missing cells into what may be a maskless view. `out={"sst": (values, mask)}` writes both
arrays. The guesses, and the table of masks that gets had filled, are deleted.

| Option | Result |
| --- | --- |
| Count references to the mask and its base | The first prototype. It refuses `np.ma.masked_all(shape).T` and `np.ma.zeros(n).reshape(...)`, whose parents nobody holds |
| Follow bases and masks, and ask which of those objects something else holds | Chosen. All 20 own arrays of the tests are taken, and all 21 shared ones refused |
| Give a maskless view a mask at a get with no missing cells, as before | It would then pass for its own, and the next get would leave NaN in the parent. It now stays without one |
| Remember an own mask by `id` | A ufunc with `out=` replaces the mask by its operand's, and ids are used again. A weak reference is kept instead |

Frames' fields are marked as they are made. Their masks lie in one buffer with the values, so counts would call them shared. Replays and `initial` reads
mark theirs too, so that a model meets the same answers there.

Counts go through `wire/reuse.py`, which measures the interpreter's own references at import. The 41 arrays were judged 200 times each, so that
the interpreter had specialised the code, with the same result under CPython 3.11 (numpy 2.0.2 and 2.4.6), 3.12 (2.0.2) and 3.14 (2.5.5).

## Where counts leave a doubt

A mask that was found to be the array's own stays so. At first, `-sst`, taken after a get into `sst`, therefore followed later gets, and its masked
NaN came unmasked. Of 47 numpy operations that were tried, those with new values and a shared mask (`-`, `+`, `abs`, `exp`, `round`, `isnan`) all hold the very mask
object of `sst`. Slices and `sst.mask` hold views of it.

| Option, when something else holds that object and the read changes it | Result |
| --- | --- |
| Refuse | It stops the ordinary loop `get; flux = -sst; put`, in which the last step's `flux` is still alive at the next get |
| Give `sst` a new mask | Its rows, and a name for `np.ma.getmask(sst)`, stop following in silence |
| Ask the collector for the masked arrays, and give a copy to those with other values | Chosen. Results keep their masks, and views and names follow |

The search took 8 ms with xarray loaded. A get with no such holder pays one reference count, and one whose mask stays as it is pays a comparison. So that a kept row
does not count as a holder, an own mask is made a view.

The same search ends a needless refusal. `np.ma.array(plain[1:-1])` has the same objects as a maskless `big[1:-1]`, but no other masked array has its values.
It is searched for once, at its first missing cell.

**Borrowers.** At first only the holders of the very mask object got copies. An array that was given `mask=sst.mask`, or a slice such as `(-sst)[0]`, holds a
view of it, as `sst[0]` does, and so it followed later gets. Now any doubt leads to the search, and whatever shares the mask but not the values gets a copy.

| What the model keeps, while the mask changes | Searches |
| --- | --- |
| Nothing, or masked views such as `sst[1:-1]` | None, or one. The views that it finds are remembered, and the counts then allow for them |
| A name for `sst.mask`, or a borrower at each step | One for each get, however many fields it has. A name may be lent at any time, and no count shows that |
| A frame's field as `out` | The same, since its mask lies in one buffer with other fields |

**After `gc.freeze`.** The collector's search skips frozen objects, so a frozen borrower went on following later gets. A search now notices a freeze, since it
misses an object of its own. It then thaws the heap, keeps weak references to the masked arrays, and freezes it again.

| Option | Verdict |
| --- | --- |
| Refuse the get | It stops the ordinary loop in any program that freezes its imports |
| Thaw and freeze at each search | Every step would freeze that step's cyclic garbage for good |
| Walk from the modules and the stacks | It misses what only C code holds |
| Thaw and freeze once for each of the program's own freezes | Chosen. What was made between that freeze and the first search is frozen too |

## A date that lags

A model that selects its record by `method="ffill"` or `"nearest"` goes on putting the last one when its file ends. The first such put was taken, since
a held record looks the same. It is now refused if at least two puts came before, and each had its own time as its date. Held records and constants lag
from their second put on, so they are never refused by this. A put without a date ends the rule for that field, so that records which get sparser need
`.drop_vars` no more often than before, but for that first put. A date that jumps back by half a year or more is a climatology's new year, and is judged as before.

**Across processes.** At first the check began anew in each process. The refusal then made the rank crash, its next life began at the last record, and that date
never moved, so the stale record was put to the end of the run. It cannot be inferred from the first put, since a constant looks the same. So each rank keeps
what it knows of each field whose date has moved in `dates/COMPONENT.RANK`, at every checkpoint and when its link ends. A later process takes up the entry of the put
just before its own first one.

A date that has not moved within one process is not kept: a state may carry the date of each job's restart file. Nor is an entry used after an edit of the period. The file
is not synced, since a checkpoint must not wait for it. Without it, or more than eight checkpoints back, the check begins anew.
