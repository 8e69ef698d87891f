# Two sound xarray puts were refused

`clients9/09`

**Found by** an independent tester (a model) of the clients.

**How it showed.** A daily climatology in the `360_day` calendar was refused on 30 December. A scalar that had been selected by latitude was refused as misplaced.

**Cause.** Dates were compared round a year of 365 days in every calendar. Scalars were held to the one-cell grid that stands for them.

**Fix.** That calendar's year has 360 days, and a scalar's place is ignored.

**Cost.** None.

**Tests.** `test_a_climatology_goes_round_a_year_of_360_days`, `test_scalars_may_have_been_selected_by_place`.
