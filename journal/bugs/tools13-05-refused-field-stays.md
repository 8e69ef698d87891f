# A field that the planner refused could not be taken back

`tools13/05`

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** An edit added a total to an input with a bilinear map. The producer put a step, and `get` raised `ConfigError`. With
the old run file it still did, in every job.

**Cause.** The refused field stayed in a version, for that one step, and one plan serves all versions.

**Fix.** `refuse_unplannable` plans an edited input before anything changes, and refuses the edit if the old input could be planned and
the new one cannot. Where a field was refused from the start, an edit that takes it out also drops it from the saved frames
(`unplannable_fields`).

**Cost.** `up` and `check` make the input's plan once more, if an edit brings a new method, a first total or a new doubtful field.

**Still open.** The check needs the cells of both sides. So it cannot help in a run's first job, or with `--redecompose`. If a `method`
is refused then, and steps have been put, correcting it does not help. Dropping the field from those frames would lose its steps
silently, so that was not done, and giving them today's method was not tried. The input can be added under a new name. See
tests/known_issues/test_refused_fields.py.

**Test.** `test_a_method_that_cannot_be_planned_is_refused_before_it_has_steps` and
`test_a_field_that_was_refused_from_the_start_goes_when_it_is_taken_out` in tests/runs/test_earlier_fields_under_later_settings.py.
