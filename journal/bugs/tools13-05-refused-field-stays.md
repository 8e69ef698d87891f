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

**A second fix.** The check needs the cells of both sides, so it cannot help in a run's first job, or with `--redecompose`. Steps that
are saved under a refused `method` now take the corrected one (`corrected_methods`). Only the fields that the planner refuses change.
If some shard could plan the input, and its ranks have read ahead, nothing changes, since one read would have two methods: that takes a
rewind, or a new name for the input.

**Test.** `test_a_method_that_cannot_be_planned_is_refused_before_it_has_steps` and
`test_a_field_that_was_refused_from_the_start_goes_when_it_is_taken_out` in tests/runs/test_earlier_fields_under_later_settings.py.
