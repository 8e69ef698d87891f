# A reduced grid is refused if one rank's rows all line up

`methods/03`, open.

**Found by** an independent tester (a model) of regridding and combining.

**How it showed.** N32 with own corners works in two bands, and in four ends with a ConfigError that names the remedy,
`parallels=True`.

**Cause.** Each rank decides alone, and a tropical band looks like a regular grid.

**Tried.** No fix was built. Taking all listed boxes for a reduced grid would move the disagreement to tripolar grids.
Letting one rank's finding hold for all changes digests and registrations after they are stored. The manual now asks for
the option.

**Test.** An expected failure in tests/known_issues/test_values.py.
