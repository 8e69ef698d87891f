# The size of the source

## The problem

0.6.0 was to have no more Python than 0.5.0: 63,000 lines, apart from `oasis/`. Six redesigns were to remove about 4,500 lines, and
pay for the new features. **The target is missed.** The source grew from 62,754 lines (868b368) to 74,871 (cf1e36d9).

## Where the growth went

Each commit's net lines (`git log --numstat`, blank lines and comments included) were given to one heading, by its subject. A feature's later fixes count
with the feature. Some commits do several things, so a row may be wrong by a few hundred lines. The total is exact.

| What | Lines | What users would lose without it |
| --- | ---: | --- |
| Fixes of wrong answers, lost data and stalls in 0.5.0's features, and `detach` | +2,805 | Those bugs would return |
| Surviving more: both holders, many nodes, voters, lost records, backlogs, short memory | +2,420 | Those faults would end or stall a run |
| The faster step: native lines, the courier, the usual get | +2,027 | A whole job's step would take about 1.4 times as long |
| `conserve`, large budgets, `patch`, `spread`, neighbours | +1,268 | Those methods |
| Compressed and Zarr archives, regions, `latest` | +859 | Those ways to read a run |
| Months and years, and chains of jobs | +732 | Monthly coupling and checkpoints, and `--for` |
| Starting large runs: mapped grids, the module cache, batches | +713 | Time and memory at the start |
| `between` | +463 | Reads between puts |
| Recovering together, and checkpoints that do not wait | +449 | Storage that does not grow with `checkpoint_every` |
| What the OASIS library needs outside `oasis/` | +361 | Its remappings |
| The demo's measure of overhead | +247 | The interval on that figure |
| Heterogeneous Slurm jobs | +218 | Jobs on unlike nodes |
| New folders, names and comments, and the viewer's faults | +136 | |
| The six redesigns | −581 | |
| **In all** | **+12,117** | |

## The wrong guess

| Redesign | Expected | Measured | Why |
| --- | ---: | ---: | --- |
| [One rule for edits](one-rule-for-edits.md) | −1,400 | −236 | The same work let masks, periods and producers change |
| [Drafts are scratch](drafts-are-scratch.md) | −1,050 | −529 | Earlier releases' drafts still need a finisher, of 200 lines |
| [One door](one-door.md) | −950 | +371 | The old readings moved, since stored runs must open. Portable geometry came with it |
| [Asking about dates](asking-about-dates.md) | −450 | −28 | Two of its three parts were left as they were |
| [Handlers at waits](handlers-at-waits.md) | −400 | −124 | A read must still be taken back if a handler raises as it returns |
| One owner for the read position | −250 | −35 | The states were gathered in one place, more than removed |

Even had they all paid in full, the source would have about 71,000 lines. The features alone took 9,757.

## The search for waste

| Tool | Found |
| --- | --- |
| `vulture`, and a cross-reference by mypy's types, which tells members of one name apart | One function that only a test called, one logger and three parameters: 9 lines. The rest is reached from C, by a library or by name, or serves users, tests or benchmarks |
| A search for runs of six like lines | 50 pairs, 10 of them alike to the letter. The longest are signatures that two classes must share |
| `coverage`, of `config/`, `grids/`, `regrid/` and `plan/` under their own tests | About 90% of statements run. Each function that did not has a caller. Other folders were not measured |

The `upgrade/` folders have 845 lines. They serve stored runs, recordings and archives, which must still open.

## The choice

Reaching 63,000 means removing 11,900 lines: every new feature and three quarters of the fixes, or older parts of that size. All of `apps/` (the archiver,
viewer, demo, stand-in, monitor, and what C and Fortran call) has only 8,600. Users would lose more than readers would gain, so the features stay.

The next limit should be set after the features are chosen. Here they took 200 to 2,400 lines each.

## A newcomer's reading

A model that had not seen the project followed the README and the tutorial, and read the rank's side of the put and the get beside
docs/architecture.md. The tutorial and `examples/pair` ran as written. The numbered steps in the code's comments matched the page.

| What confused it | Mended by |
| --- | --- |
| The README's model gets `forcing`, which the run file below it lacks | Saying that this file couples one way |
| The tutorial drops an input's `every` without a word, and does not say why the ocean is restarted | A sentence for each |
| The page named only `usual_get.py`, which is dense for speed. `Link._general_get` shows the same steps in 25 lines | Sending the reader there first |
| The code says *offer*, *receipt* and *attachment*, and the page did not. Nor did it say why a get has both a note and a receipt | Defining them |
| `THROTTLED` sends puts by the log, a case that the page lacked | Adding it |
| "The puts that Python expects" | Saying that the broker allows them in advance |

Not mended: *receipt* also names what `put(wait=False)` returns, and *level* means both a depth and a run that can be edited.

The manual was cut to under 28,000 words while it gained pages. A comparison with 0.5.0's found a dozen limits and rules that had gone, though
the code still had them. The worst: the manual advised `get(out=)` into `sst[...]`, and no longer said that missing cells then stay
unmasked if `sst` has no mask yet. They are back, in place of sentences that another page or an error's message repeats.
