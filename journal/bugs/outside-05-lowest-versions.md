# The lowest allowed releases did not work

`outside/05`

**Found by** an independent tester (a model) of Gridlink's surroundings.

**How it showed.** With xxhash 4.0.0 nothing started, and cftime 1.6.3 does not import beside numpy 2.

**Cause.** No test ever installed them.

**Fix.** The bounds are xxhash 4.1, cftime 1.6.4, netCDF4 1.7.2, numpy 2.0.2
(which pandas needs) and urllib3 2.0.2. `make lowest` installs just the
bounds that pyproject.toml has, and `make test` runs it.

**Cost.** About a minute of `make test`.

**Test.** `make lowest`.
