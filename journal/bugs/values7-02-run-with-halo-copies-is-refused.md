# A run of 0.4.0 with unlike halo copies could not go on

`values7/02`

**Found by** an independent tester (a model) of the fixes to values.

**How it showed.** A rank gave `Grid.polygons` its arrays with an unfilled periodic halo, and joined with its interior
alone. 0.4.0 ran it with right values, and the next job was refused: "it is unclear which this rank owns".

**Cause.** `own_cells` checked the copies even where the first was to stand. That was on purpose: such a grid's digest is
of its shape alone, so a late rank of a new run would otherwise pass for one of 0.4.0.

**Fix.** The check is left out once all the component's ranks have joined, and in a replay. The rank's cells are then
compared with the stored ones.

**Cost.** One more request, by a rank that was just refused. A run of 0.4.0 in which some rank of that component never
joined is still refused, until the rank joins as the message says.

**Tests.** `test_so_does_one_that_joins_without_its_halo`, and against too wide a fix `test_a_late_rank_of_a_new_run_is_still_refused`.
