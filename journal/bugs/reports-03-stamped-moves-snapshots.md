# `--stamped` moved snapshots

`reports/03`

**Found by** an independent tester (a model), in 0.4.0.

**How it showed.** With `--stamped end` for a mean flux, a temperature in the same file came half a step early.

**Cause.** Every variable with no `cell_methods` was taken for a mean.

**Fix.** `placed` sees all the component's series. If one says that it is a mean and lacks bounds, the option is for it,
and silent variables in its files are snapshots, which is CF's default. A silent variable in another file may be either,
and is refused. If none says so, the option can only be for the silent ones.

**Cost.** That refusal.

**Test.** tests/bindings/test_forcing_dates.py.
