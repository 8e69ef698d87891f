# Edges that differ by single precision

**Problem.** Between a grid and its 32-bit copy, every edge left a sliver, so an invalid cell took its neighbour's value (`clients9/12`). A seam that
overlapped by rounding delivered a total of 1000 as 1000.122 (`values10/07`).

**Options, worked through on paper.**

| Option | Why not |
| --- | --- |
| Drop small weights | Their share of a total is lost |
| Move each target corner once, to the nearest source corner | At a rounded seam a corner has two sources. A shard would need sources that it does not touch |
| Move a whole cell that is a copy | Beside a masked source, the unmoved neighbour overlaps it |
| Divide by the moved cell's area | Fractions stay 1, but value × fraction × area, by the grid's own areas, is off by the rounding |

**Chosen.** For each *pair* of cells, the target's edges or corners move onto that source's. Each source then sees targets that tile it, so it is shared
out whole, and a weight depends on its pair alone, whatever the decomposition. In `tests/plan/test_single_precision.py`, totals and fluxes hold to 1e-13; 95 of its
135 cases failed before.

The limit is 3.1e-5°, a thousandth of the source, and a hundredth of the target. With a thousandth of the target, two neighbours of slightly unlike size would
sometimes move their common corner differently. A polygon's pair counts only if its bounds met before the move, since a smaller shard might not know that source.
Bilinear centres move in the same way. Strays are now what the weights leave undelivered, and no longer come from the reverse weights.

**Cost.** A fraction, or a value under `"cell"`, may pass 1 by the rounding. In a merge, a fraction of 0.99999 would give the `rest` a share of every cell. So there,
and in `coverage`, such rows are scaled to 1, and a merged flux is conserved only to that rounding.

**A hundredth was too much for boxes.** An independent tester (a model) sent a uniform flux from a 1° grid to an exact 300 m grid, and got 0.990 and 1.010 beside
a source's edge, where 0.5.0 gave 1. Whole lines meet by chance far more often than corners do. So between boxes the limit is now a thousandth of the target too.

## Polygons against boxes

A rectilinear ring's last edge is now its first against polygons too. A river on the seam had arrived as 1000.06 of 1000. For slivers:

| Option | Result |
| --- | --- |
| Move each corner that is near a line | Not built. About one corner in 10,000 is, by chance, and its cells' fractions would no longer be exact |
| Move the corners of an edge that follows a line | Not built. A third cell at that corner would not move with it, and the gap would lose part of a total |
| Give such an edge a detour along the line, if it is within 3.1e-5° | Built. A 2.4° globe had the 22,350 links of double precision, not 42,537. But NEMO's corners scatter round whole degrees, and 327 of its cells got fractions of 1 ± 2e-5 from a 4° grid. `test_real_grids.py` demands 1e-12 |
| The same, only if one number is the other in 32 bits | Chosen at first; it adds only `_is_copy` to the last. The same links, and NEMO is as it was. Against a 1° grid, ORCA2 loses 294 slivers and POP 7 |

Quadrilaterals deliver each source to 1e-12. Where a slanting edge meets a detour, the square of the rounding is miscounted: for a lattice that is cut into triangles,
at worst 1e-10 of a source at 2.4°, and 2e-8 at 0.1°. Specks of that size stay at their corners too. Weights for 270,000 polygons took about 0.16 s of processor
time against 0.12 s, on a busy machine.

### Corners after all

A second tester (a model) replaced the detours. A slanting edge cannot know that the next edge follows a line, so only a rule about a corner alone keeps cells together.
Now a corner moves if it or the line is the other's 32-bit copy, at any turn. Short numbers, such as 45.25, are nobody's copy, so exact grids never move.

| | Detours | Corners |
| --- | --- | --- |
| Worst error in delivering a source, 0.1° lattice to its 32-bit triangles | 2e-8 | 4e-13 |
| Links, where double precision has 10,740 | 16,188 | 10,740 |
| Seconds for 28 grids, to and from a 1° lattice (0.5.0: 2.2) | 2.7 | 2.1 |
| The same, 1.2° (1.8) | 2.6 | 1.9 |
| The same in 32 bits (1.8) | 2.6 | 2.3 |
| The same as a list of boxes (5.6) | 9.4 | 6.9 |
| A cubed sphere, where the code is mostly the same for both (2.0) | 3.3 | 2.5 |

These are processor times on a busy machine; the last row shows how rough they are. The 28 grids are 24 published ones and 4 exact ones. Of the 280 pairs, 264 have 0.5.0's
bits, none delivers a source worse than it did, and two parts of each target had the bits of the whole.

A first version let 69.375 be the copy of 69.375004. One face of a cube had that corner, and the next had it but for round-off, so only one moved, and 3e-7 of a source was lost.

**Cost.** Chance now moves a few corners where a grid is rounded: 2 cells of NEMO from a 1.2° lattice, and 320 of 80,000 of a rotated grid from that lattice in 32 bits, have
fractions of 1 ± 2e-6. ORCA2's 294 slivers against whole degrees, and POP's 7, are back as in 0.5.0, since their 64-bit corners only scatter there, as NEMO's do.

## A consumer's own seam

| Option | Result |
| --- | --- |
| Round every longitude as if it lay beyond 256° | Not built. It moves every cell to mend one column |
| Close the ring in the client | Not built. A rank that knows only its own cells cannot, and stored registrations would no longer match |
| Put the grid's westmost longitude in the footprints | Not built. Each row of a reduced grid has its own seam |
| Ask the shards beside this one for their cells, as a budget does | Chosen. A corner moves onto one of the same latitude that is a turn to its west but for rounding |

A total of 1000 had arrived as 1000.0003 on a ring, and 1000.0006 on a reduced grid; now both hold to 1e-13. Only extensive fields see the closed ring. The same test showed that a
rectilinear ring was still open against a reduced grid's boxes, by up to 1.5e-5 of a source. `gridlink weights` closes its target likewise; its maps had delivered 1.000003 of a total.

## Polygons of two sizes

Four rules were built, and none is in use: see paths/polygons-of-two-sizes.patch. From a 32-bit C24 to C48, and back, there are 22,656 links, where 13,824 are real.

| Rule (`SLIVERS`) | Gain | Harm |
| --- | --- | --- |
| An edge does not cut a finer source that has a side on it (9) | Meant for finer quadrilaterals as sources only | 1.2e-5 of a source is lost where the target has a hanging corner |
| Nor one that has a corner on it (1) | No slivers from finer sources, triangles too | The same; and fractions of 1 ± 3e-8 between exact grids |
| As 9, and a quadrilateral's edge does not cut a coarser source whose side it follows (11) | Exact grids keep their fractions | 9e-6 is lost where quadrilaterals meet triangles. For all shapes (3), no quadrilateral has slivers, but triangles conserve to 7e-9 and keep specks |
| As 1, and a target's corner moves onto a source's side (5) | No slivers in any nested pair, each conserved to 1e-13 | Chance. Between an exact C96 and an exact rotated 0.5° grid, 204 cells get fractions as far as 9e-5 from 1. Four cells of NEMO lose up to 4e-6; the cause was not found |

All but the first fail `test_real_grids.py`. Rule 5 lacks only evidence that a corner belongs on a side. Against boxes, being a 32-bit copy is that evidence, and a slanting side has none.
The next thing to try is to move a corner only if one of its edges follows the side, in any cell that has it. That needs the neighbouring shards' cells for every input.

## Exact grids

**Problem.** Only polygons against lines asked for evidence of rounding. Elsewhere nearness was enough, so between two exact grids a 300 m cell was up to 0.1% off under
`"cell"`, and 1% between polygons. Bilinear centres and seams moved too. Of the first 118 cases in `tests/plan/test_exact_geometry.py`, 61 failed.

**Chosen.** Nothing moves unless one of the two looks as if it came from 32 bits: it has 26 bits at most, or 24 in radians, and is not short. A lattice goes by most of an
axis, and other targets by one corner or side, so that neighbours agree. Ten pairs of exact grids, 2e-6° apart, have 0.5.0's bits again; four did not. An exact ring that
overlaps itself is still closed for totals.

**What cannot be had.** If a source's edge is rounded, the cells on it do not have its area. So of no slivers, a whole cell and a whole integral, one must give. The cell does,
and the rest of the work made that small. These are the worst errors in a uniform flux from a 32-bit 0.1° lattice near 280°E, over 90,000 exact cells:

| Target | Before | Now | By |
| --- | --- | --- | --- |
| Lattice, 0.01° | 7.6e-4 | 8.4e-5 | Stretching the lines within each source, so that all its cells share the error |
| Lattice, 0.003° | 5.1e-4 | 1.5e-5 | The same |
| Turned polygons, 0.003° | 3.1e-3 | 2e-12 | Moving an exact corner only if it is a simple fraction. Corners of 108 cells had rounded to a line by chance |
| Polygons along the lines, 0.01° and 0.003° | 1.4e-3, 4.6e-3 | The same | Open. A shard cannot know that another moves the source's far edge |

| Not chosen | Why |
| --- | --- |
| Only strict 32-bit copies | On paper: edges half way between 32-bit centres would leave slivers again |
| Up to 29 bits as evidence | On paper: near a whole turn, cancellation leaves exact numbers that few |
| Any side of a target as evidence for all four | On paper: two rows of a reduced grid would move their common parallel differently |
| No moves under `"cell"` | On paper: exact, but an invalid cell of a copy is valid again |
| Rule 5 above, for rounded corners only | Not built. Chance would still move the corners of real 32-bit grids |

A first stretch divided round-off by round-off at the seam, and left slivers in 20 of 1,254 random pairs of lattices. One is left, whose few lines show no rounding.

**Cost.** Slivers are back, as in 0.5.0, where rounding leaves no trace, as in polygons' corners that are computed from 32-bit centres. So they are from an uneven 32-bit lattice
to its exact polygons. A source that the target's seam cuts shares its error on each side alone. From 42,000 32-bit boxes to a lattice, weights take 216 ms against 173;
between exact polygons, 275 against 337. Those are the best of 15 on a busy machine, where a tenth is noise.

## Fine polygons

**Problem.** The last row of the table above was worse than 0.5.0, which moved nothing and gave a uniform flux exactly.

**Chosen.** Every earlier rule asked a corner, and a corner cannot know how fine its cells are. Now the pair of grids decides, once. If the largest source is 3.5 times as
wide as the largest target, and the target is no lattice, no edge moves. Footprints had those sizes already. A broker of a large cluster gets at most two more for each input.

These are the worst errors in a uniform flux from a 32-bit 0.1° grid at 280°E, 45°N, away from the rim. With no moves, all are under 3e-11.

| Source and target | Before | Now | Links before, and now |
| --- | --- | --- | --- |
| Lattice to polygons, 0.01° | 1.4e-3 | 8e-12 | 8,820; 9,503 |
| Lattice to polygons, 0.003° | 4.5e-3 | 3e-11 | 90,585; 92,717 |
| Lattice to boxes, 0.01° | 7.6e-4 | 4e-16 | 8,460; 9,409 |
| Polygons to polygons, 0.01° | 6.9e-4 | 2e-12 | 9,450; 9,593 |
| Lattice to polygons, 0.1° and 0.033° | 2.6e-4, 4.1e-4 | The same | |
| Lattice to a lattice, 0.01° | 8.4e-5 | The same | |
| Lattice to polygons of 0.01°, with some of 0.1° | 1.4e-3 | The same | |

**Cost.** Fine polygons have 0.5.0's slivers again. What lies outside their rim as given is a stray again: 1.7e-6 of that lattice, where it was 8e-8 or less. A new mask that
takes the ratio across 3.5 changes weights by the rounding.

| Not chosen; none was built | Why |
| --- | --- |
| Judge each target by its own width | Unlike neighbours would move their corner differently, and lose part of a total |
| Go by the smallest target | Stored footprints lack it, and a rank's new footprint must equal its stored one. It would mend the last row |
| Stretch every corner within a source | Grids that share no edge with it would no longer be exact |
| Exact weights, and mask a cell that has only slivers | Their share is lost at every coast |

**What stays.** Between grids of like size, a source that goes whole to its copy, whose area differs, cannot also give it a fraction of 1. So the fraction that 0.5.0 had there
cannot be kept together with a total and with `clients9/12`. Slivers between polygons of two sizes were not tried again: removing them would bring this error back.

## As given, or joined

This section replaces the rules above where they differ.

**Problem.** Each rule had been judged by slivers, totals and a uniform flux. None had been held against exact overlaps with an uneven field. The standard is now that a
value is right for the corners as given, or for the common edges that they stand for, and that totals are kept.

**First step.** Under `"cell"`, in merges and in maps, a moved edge shows in the value itself. So those take edges as given. A fine cell and its coarse neighbour had also
moved their common edge differently, which lost part of a total. Now only a quarter of a cell's width holds a corner back.

**The reference.** `tests/grids/exact_overlaps.py` integrates under the sides in extended precision, and shares no code with the package. It was run on 3,315 pairs with a
32-bit grid: lattices, boxes, quadrilaterals, triangles and turned cells, with sources of 0.01° to 1.2°, in 13 arrangements. Values lay between 1 and 2, and a third were
invalid. An error is the worst distance to the nearest right answer, under `"covered"`, in cells at least 1% covered. A lattice may be joined along one axis alone.
*Slivers* are cells that are valid, but missing in double precision.

| Pairs | Version | Value | Extensive value | Fraction | Slivers |
| --- | --- | --- | --- | --- | --- |
| 180 copies, other than two lattices | 0.5.0 | 8e-10 | 3e-9 | 1e-9 | 1,629 |
| | First step | 3e-4 | 1e-3 | 1e-3 | 153 |
| | Now | 2e-16 | 4e-16 | 2e-3 | 0 |
| 195 of two lattices | 0.5.0 | 4e-11 | 6e-11 | 8e-11 | 3,328 |
| | First step | 2e-4 | 1e-3 | 1e-3 | 405 |
| | Now | 1e-12 | 5e-9 | 1e-3 | 982 |
| 90 made to pass for copies, with cells down to 11 m | 0.5.0 | 4e-11 | 3e-9 | 1e-9 | 405 |
| | First step | 9e-3 | 1e-3 | 8e-2 | 111 |
| | Now | 4e-11 | 8e-11 | 8e-2 | 63 |
| 2,850 others | 0.5.0, and now, with the same bits | 8e-9 | 3e-9 | 2e-8 | 48,865 |
| | First step | 5e-2 | 2e-3 | 8e-2 | 22,007 |

Under `"cell"`, all are within 3e-8 of the answer as given. Where the target covers the source, totals hold to 1e-10. Both are as in 0.5.0, which also counts overlaps narrower
than 1e-10° as none. Only `conservative` was compared, and no pair had a pole or a seam.

**Chosen.** Edges join only where the result is that of one geometry.

| Change | What it gains by itself |
| --- | --- |
| Polygons and boxes join only if the grids may be copies: one kind of side, as many cells, and the largest within 1% | The last row. The rules for polygons against boxes are gone: see paths/polygons-onto-lines.patch |
| Lattices join along an axis only if one subdivides the other, each line within a thousandth of a cell | The second group's values. Stretching had moved lines that cut sources |
| Other copies join at any resolution | The first group's. At 1 km, only some corners had been within a thousandth |
| A target's corner moves against all its sources, even those that lack it | 3e-6, between triangles cut along other diagonals. Covers have more slack than rounding, so a shard does know that source |
| With `strays`, edges are as given | On paper: a shard might not know the source that moves another shard's corner |

**Cost.** More than twice as many slivers as after the first step, though none that 0.5.0 lacks. What lies beyond a rim as given is a stray again.

**What stays, as limits.** Slivers are the exact answer for the numbers given. A joined cell's fraction is the one figure that is further from 1 than in 0.5.0, by the
rounding's share of its width. The two grids give that cell different areas. If its source goes to it alone, as `clients9/12` demands, and value × fraction × area is
kept, then the fraction is their ratio. Grids that only pass for copies pay that too, though nothing demands that they join.

| Not chosen; none was built | Why |
| --- | --- |
| Prove a copy by a digest of its corners in 32 bits | Ranks with only their own corners would have to add theirs up, and the bits would then depend on who holds masked cells |
| Join no polygons | A curvilinear grid's own 32-bit file would give its invalid cells their neighbours' values again |
| Set a joined cell's fraction to 1 | Budgets would not close |

## Three more attempts

Each was built against one of the expected failures in tests/known_issues/test_values.py, and none was kept.

| Rule | Gain | Harm |
| --- | --- | --- |
| [Leave out an overlap that is no wider than rounding](paths/slivers-left-out.patch) (K12) | Its expected failure passes | From 0.1° polygons to 32-bit ones of 0.01°, 1.5e-4 of a flux is lost, where the rim had lost 7e-6 |
| [Take the edges of fine copies as given](paths/fine-copies-as-given.patch) (K13) | Inner fractions are 1 to 5e-8, but the rim's are still 0.990 | Of 226 invalid cells of 0.001°, 193 take a neighbour's value, where none did |
| [Share a source out whole if only a rounded strip is uncovered](paths/rounded-rims-go-to-their-source.patch) (K65) | Its expected failure passes | Land and sea that share a 32-bit coast get 3.00006 of a total of 3 between them, where they got 3. 177 tests of rounding fail |

A rim and a coast look the same to one input, and so do a sliver and a true overlap of that width. Any such rule also needs a new revision of the weights, which
[stops some sound runs](bugs/values2-11-upgrade-strands-edges-past-a-turn.md) at the upgrade.
