# A library in OASIS's place

## The problem

Nearly every model that could use Gridlink calls OASIS3-MCT, and nobody rewrites that to try a coupler. We had notes on
5.2's behaviour, and 20 cases of a toy recorded under it. True OASIS, NEMO and WAVEWATCH III were built beside the
project. From OASIS came the names and values of its interface, the facts in its user guide, and what it was seen to do.
None of its code is here.

## Where the map is applied

| Option | |
| --- | --- |
| Each reader asks for the source cells of its rows, and multiplies | Needs nothing of the core. But it is a second engine, every rank reads the map, and a fine source travels whole. `paths/oasis-reader-multiplies.patch` |
| **An input with `weights`** | The schedule sums where that pays, `plan` tells the truth, and the library gains whatever the core does |

Ms a step of `benchmarks.oasis`, three rounds in turns. Others had the 32 cores at a load of 27 to 69, so only large
differences count. The last of each three had the least load.

| | 1 rank, ten entries | 1 rank, group | 12 ranks, ten entries | 12 ranks, group |
| --- | --- | --- | --- | --- |
| **As built** | 36, 44, 26 | 17, 23, 10 | 68, 113, 28 | 34, 47, 12 |
| The reader multiplies | 34, 41, 26 | 37, 34, 24 | 57, 95, 38 | 24, 34, 18 |
| Copies on disk, one machine's default | 36, 78, 36 | 24, 44, 26 | 78, 130, 60 | 27, 28, 25 |
| Puts that wait | 49, 48, 55 | 18, 14, 16 | 137, 88, 93 | 17, 12, 12 |
| `delivery = "bundled"` | 30, 33, 24 | 16, 17, 15 | 67, 42, 44 | 39, 10, 16 |

`weights` halves a group's time at one rank, and ties otherwise. The core lacked one thing: a map that is taken as
written. That is now `map_method = "weighted sum"`. One process rewrites each map so, without unowned sources, and with a
put's further arrays as more source cells. So gradients needed nothing new. A copy is such a map too, since a true grid's
repeated cells would otherwise lose their own values.

At first negative weights, which SCRIP's maps often have, took the staged path: 54 and 41 ms, against 23 and 12. That path
guards a division which such a map does not make. Without it they took 35 and 19, against 31 and 15 at the same load.

## True grids

The viewer, the archiver and native readers need a true grid and mask, while OASIS also moves masked cells. Widening the
mask would have mixed land into a native reader's coast. So an entry's output has the true mask, and a second, `-raw`, is
put only if its map needs more. A map made by the masks costs one put and one get.

Ranks without cells of a partition make no calls for it. We expected to need empty puts and gets; the core already waits
only for ranks that are needed.

## Brokers under a plain mpirun

One path serves one machine and many: Slurm's arrangement of a shared folder and a single seed, whose address goes round
by MPI. Each machine's first rank starts a keeper, and holds its standard input, so the brokers end however the rank does.
No later job resumes the run, so a lone machine's brokers count as machines, and steps stay in memory.

Brokers on a lone machine with 24 ranks, ms a step, at loads of 13, 13 and 28:

| | 2 | 4 | **6** | 8 | 12 |
| --- | --- | --- | --- | --- | --- |
| Ten entries | 22, 25, 36 | 17, 18, 30 | 17, 16, 24 | 14, 16, 23 | 16, 20, 24 |
| One group | 6.7, 6.9, 13 | 7.4, 6.5, 12 | 5.3, 6.6, 10 | 5.9, 6.3, 10 | 6.3, 12, 9.0 |

## The run before the models

Brokers need the whole run, but only a model knows its fields, bundles and cells. For `gridlink run` we weighed, without
building them, a run file that repeats all that, and a supervisor that starts the brokers late. We chose a rehearsal: each
model runs to `oasis_enddef`, leaves its definitions in a file, and is ended. It costs one more initialization. The supervisor
is unchanged, and a restarted model needs to meet nobody.

## Restart files

New variables wait in the run's folder until all components have finished. Several files cannot be renamed at once, so a note
lists them meanwhile. The next job undoes, and does not finish, such a change: the job failed, so its user will run it again.

### A failure after `MPI_Finalize`

Under a plain `mpirun` no rank learns how the others exit, so such a job left new files, and its rerun was silently wrong.
But each rank learns its own status, from `on_exit`. All ranks, uncoupled ones too, now leave a mark before the files change,
and remove it if they exit with 0. The one whose `rmdir` succeeds knows that all did. We weighed three uses of that, and built the last.

| Option | |
| --- | --- |
| The last rank publishes | A rerun is right with no step. But jobs that end well would go silently wrong: a wrapper that takes the files when its own model exits gets the old ones, and so does everyone if a rank leaves by `_exit(0)`. So does a user who goes on after a harmless crash at exit |
| Publish as before, and let the next job undo | A model that has passed `MPI_Finalize` has usually written its own restart files, so its user may well go on. Time begins at 0 in every job, so we cannot tell that from a rerun |
| **Publish as before, and let the next job refuse** | Nothing changes for a job that ends well. Otherwise the user says which is meant, by `gridlink oasis undo` or `confirm` |

Many scripts copy the inputs in before each attempt. So the note holds digests, and only a file that is still as the failed job
changed it is in doubt. The note and the old files lie beside the new ones, so clearing `gridlink-runs` loses neither.

The price: after `_exit(0)`, the next job is refused needlessly. We see no failure that comes after our exit handler, as in a
wrapper. And a file that is carried alone to another folder counts as confirmed, since that is how scripts go on.

## A grid mapped onto itself

A tester saw other values than OASIS's where one partition lacked cells. We ran one map on 12 cells under both libraries, in 16
ways: one model or two, 4 unowned cells in the source or the target, `src` or `dst`, and one grid name or two.

Twelve agree to the bit. The four others have one name, and the holes on the side that applies the map. There OASIS logs that
it reuses a partition: it takes that side's own, holes and all, for the map's other end. So under `src` two targets with good links
got 0, and under `dst` two lost sources that had been sent. It is not a matter of sending to oneself, as we had guessed.

Renaming the target's grid, or moving the map to the other side, makes OASIS give our values. Neither should change a result, so
the fault is OASIS's, and we do not copy it. The manual lists the difference.

## The global fix-up

`regrid/fixup.py` adds each rank's cells exactly, as one long integer, so sums may be added in any order. The library
adds them by MPI, and sends the source's totals as an output of one cell. For a run file's `conserve`, the brokers must
carry the ranks' sums in place of MPI; `integrals` and `fixed` can stay.

## What true OASIS showed beyond the cases

About 100 generated namcouples and a dozen probes ran under both libraries. Our first guesses were wrong in these:

- `BSSPOS` takes each sign's mean over that sign's own area.
- Only a put that arrives exactly at `$RUNTIME` goes to the restart file. A later one is dropped.
- Under a negative lag, puts before the first send count in its window.
- `put_inquire` goes by the last entry that is due. An `EXPOUT` bundle's get gives 3, not 12. `SEQ` orders nothing.
- `BILINEAR` joins the first and last column even under `R`, if they are near. Sizes in the namcouple may be wrong without harm.
- `CONSERV` also counts cells that are on no rank, in the target's grid, or under `dst` in the source's.
- A put whose arrays do not match its map's sets ends the job. We had dropped arrays, or taken zeros.
- A model may call `MPI_Finalize` without `oasis_terminate`. That hung, until an attribute of `MPI_COMM_SELF` made the call.
- `oasis_terminate` is no barrier. So the job's end, which is one, waits for `MPI_Finalize`.
- A model that gives up before its last lagged put leaves OASIS's files half new. We did the same, and now change none.
  The job still ends with 0 if no entry reached its end, since a `$RUNTIME` that is too long is no mistake in OASIS.
  Otherwise it fails ([`oasis/03`](bugs/oasis-03-early-end-and-write-restart.md)).
  At first that also held back every file if one field was never put, or if the model was restarted and then finished.
  A model that gives up before its first put now looks like one that never puts that field.
- With areas in m², `TR` corrects nothing. We refuse that.
- Two formulas for `LOCCGAUS` were 5 to 40% off, and its weights are no Gaussian of the distance. It is refused.

These still differ. In one chain with `AVERAGE` of a group with further arrays, the second job's first get differed by half;
the first job's files agreed, and `test_restarts.py` shows that ours is the true mean. On reduced grids, the outer rows and a few
coastal cells differ ([`oasis/02`](bugs/oasis-02-weights-differ.md)).

All 52 namcouples in the repositories of OASIS, NEMO and WAVEWATCH III are read. NEMO (3 ranks, 24 steps) and WAVEWATCH III
(2 ranks, 20 steps) were built by their own scripts against both libraries; docs/oasis.md has how far they agree.

## A second reading, with real grids

The 20 cases still passed. NEMO's restart files agreed to 3e-11, and WAVEWATCH III's fields to 2.4e-6. Then 92 small jobs, each with
one habit of a real model, ran under both libraries. So did 21 maps among the grids of OASIS's regridding example: ORCA1, LMDZ's
144 × 143, a reduced Gaussian grid and an icosahedral one.

| Found | OASIS | We did | Now |
| --- | --- | --- | --- |
| A halo, fold or pole repeats a centre | Counts it once among the neighbours | Counted each copy: up to 1e-2 off, and 0 from `DISTWGTNF 1` beside a masked copy | Once, by its first unmasked cell |
| `CONSERV` with no map | Does nothing | Corrected: 8% off | As OASIS, and `check` says so |
| Both models begin after time 0 | Runs | Refused | Runs |
| Only one does | Pairs puts and gets in order, each a period off | Refused | Refused |
| A put or get at a negative coupling time | Exchanges it | Dropped it silently | Refused |
| `lag=` in small letters; two `CONSTANT`s | Ignores it; takes the last | Applied it; added them | Refused |

The core's steps begin at 0. To fill the times that are left out would deadlock two models that each fill more than `max_behind`.
So each end counts from its own first exchange. A sender that began late leaves a note, and the first get compares it with its own beginning.

On those grids, the same cells get a value under both. Interpolation differs in 0 to 3% of them, or 19% for `BICUBIC` from the reduced grid.
Most of those that we looked into are ties between neighbours, which OASIS leaves to rounding. At ORCA's seam it also drops both copies of some
cells, and near 0° its `BILINEAR` misses quadrangles. Conservative maps agree to 1e-4 in over 98% of the cells, and differ most at the poles.
In LMDZ's polar row, OASIS's `DESTAREA` gave -28,423 for a field of 1.75. We copy none of that.

That example also uses `constants`, a module inside SCRIP, which this library lacks.

## Speed: the aim is missed at 12 ranks

Five rounds in turns, at a load of 7, with two brokers; median and range in ms.

| | Gridlink | OASIS 5.2 |
| --- | --- | --- |
| 1 rank, ten entries | 19.6 (18.3–22.4) | 20.5 (18.6–22.9) |
| 1 rank, group | 9.8 (9.2–10.1) | 20.3 (17.0–25.9) |
| 12 ranks, ten entries | 23.8 (21.2–26.0) | 2.8 (2.7–3.0) |
| 12 ranks, group | 7.8 (7.0–8.3) | 2.3 (2.1–2.3) |

Under heavy load, OASIS's spinning makes it look up to 40 times slower, so compare only on a quiet machine.

By a profile of a rank, this library is 15% of a step's processor time at 1 rank and 25% at 12. The rest is `Link.put` and `Link.get`.

Today's code, in three rounds in turns. The machine was 79, 96 and 100% idle as they began, so the last is the fairest to OASIS.

| | Gridlink | OASIS 5.2 |
| --- | --- | --- |
| 1 rank, ten entries | 24.7, 24.6, 21.5 | 24.8, 23.7, 17.6 |
| 1 rank, group | 10.9, 10.9, 12.6 | 26.3, 17.9, 17.3 |
| 12 ranks, ten entries | 12.1, 10.2, 9.7 | 4.4, 2.6, 2.6 |
| 12 ranks, group | 5.7, 4.9, 3.4 | 6.7, 5.0, 2.3 |

### The roofline

On another idle machine, without OASIS, the four rows took 21, 9.6, 14 and 4.3 ms. All else below is processor time on a machine
at a load of 40 to 400, where equal runs differ by up to half.

Each map has 238,464 links. In cache, a plain C loop applies it in 0.13 or 0.18 ms, and an ocean field is copied and hashed in 0.02.
Over loopback, a small message costs 0.008 ms and 60 kB cost 0.011, before any wake-up. The protocol needs about ten messages for
a rank's put and get of one entry.

| Ms for each rank and step, ten entries | 1 a side | 12 a side |
| --- | --- | --- |
| Sums | 1.6 | 0.13 |
| Copying, hashing, and sending to far and to the reader | 1.9 | 0.16 |
| A hundred messages | 0.8 | 0.8 |
| **The roofline with brokers**, apart from the digests' disk | **4.3** | **1.1** |
| Measured, in the rank + its share of the brokers | 15.3 + 7.1 | 6.4 + 3.7 |
| The same for one group | 7.7 + 2.5 | 1.9 + 0.7 |

At 12 a side, 24 times 10.1 ms on 32 cores is 7.6 ms, so no overlap or number of brokers can reach OASIS's 2.8. The cost is for
each call, not each byte: an entry takes 0.8 ms beyond its share of a group.

| Share of all processor time, ten entries | 1 a side | 12 a side |
| --- | --- | --- |
| Python in ranks; in brokers | 15%; 13% | 33%; 13% |
| Linux in ranks; in brokers | 18%; 18% | 19%; 17% |
| The regridding kernel | 23% | 6% |

### Each change alone

| Change | Ms, in a rank + its share of the brokers |
| --- | --- |
| **A lone plane is summed in one lane,** not four times | At 1 a side, in turns: 22.9, 21.6 and 19.9 in the rank became 21.2, 18.2 and 16.2. The load fell meanwhile. The kernel by itself takes 0.53 to 0.66 of its time |
| The same, inside the function for batches | As good, but batches took 1 to 11% longer. With two functions, -2 to 4% |
| No digests on disk | At 1: 18.6 + 10.3 became 14.1 + 6.0. At 12: 7.5 + 4.6 and 7.3 + 4.6 became 6.6 + 3.1 and 7.7 + 3.7 |
| `max_behind` of 16 for 4 | Nothing |
| Bundled delivery | At 1: 13.1 + 11.3. At 12: 5.8 + 5.0 and 6.6 + 5.7, with a longer step |

None is in the product. The first, `paths/oasis-lone-plane.patch`, gives the same bits and passes the 20 cases. It waits, since no
speed work goes in while a way to a wrong answer is known. Time the main job with it first, as that uses the same kernel.

The last three are in `paths/oasis-ablations.patch`. No rank replays under a plain `mpirun`, so it needs no digests. But only
`recover = "together"` does without them, and that needs checkpoints. Another way needs a rule in `protocol/` first.

A bare probe with **no brokers** took 5.1 to 5.8 ms of wall time at 1 a side, where OASIS took 23 to 35. It sends by MPI from Python, and
sums in C (`paths/oasis-no-brokers.patch`). At 12 a side it took 0.54 to 0.58, in the three quiet rounds above. So Python is no bar.
The probe has none of this library's checks or stages.

## What is left

1. **Speed.** Under a plain `mpirun`, a second copy, a digest and a get's confirmation gain little, since a rank's death ends the job. So send
   packets straight from rank to rank, and put to the brokers only while a guest reads. That needs outputs that may skip steps, and
   ranks that report their times and waits without a put or get. Short of that, drop the digests, and trim this layer's copies.
2. `LOCCGAUS`, `BLASNEW` with fields, `fracwgt`, C and pyOASIS. The differences above.
3. One process makes all weights and holds all grids at `oasis_enddef`: about 3 s for two maps from a million cells. Every broker reads each map whole.
4. Untried: real machines (three network namespaces pass), Slurm, XIOS, and any compiler or MPI but gfortran 12 and Open MPI 4.1.
   Several machines have one broker each, however many ranks they run.
5. `gridlink run` cannot resume an OASIS job, and `up` and `plan` do not take `oasis = true`. `status` numbers only the ranks that have cells.
6. A guest with no `--from` also takes the `-raw` and `-sums` outputs.
