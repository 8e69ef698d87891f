# A reduced grid is refused if one rank's rows all line up

`methods/03`, open.

**Found by** an independent tester (a model) of regridding and combining.

**How it showed.** N32 with own corners works in two bands, and in four ends with a ConfigError that names the remedy,
`parallels=True`.

**Cause.** Each rank decides alone, and a tropical band looks like a regular grid.

**Tried.** A rank of boxes took its grid for reduced if the grid's size was no multiple of its own row's length
(paths/reduced-by-the-grids-size.patch). The script then held, but not the test, whose 100 cells have rows of 20. And a list of
ORCA2's sea cells became reduced in five ranks of eight, which would refuse it. So it was not kept.

**Weighed.** Taking all listed boxes for a reduced grid would move the disagreement to tripolar grids.
Letting one rank's finding hold for all changes digests and registrations after they are stored. The manual now asks for
the option.

**Test.** An expected failure in tests/known_issues/test_values.py.
