# A gain that the planner refused could not be taken back

`tools13/07`

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** A field gained `extensive`, and one reader's grid could take no total. Every `get` of that input failed. The old run
file was refused, and leaving the field out did not help.

**Cause.** A gain was planned beforehand only for several ranks, and the planner's refusal was then passed over.

**Fix.** `refuse_unplannable`, as for `tools13/05`, also for a gain that is only a setting. The way on is to take the field out, read
past its frames, and then gain. That needs the spent version dropped, so a gain of `extensive` for an earlier field is an edit.

**Cost.** One more plan in `up`. Without a shared folder no launcher sees the cells, and the gain is not checked.

**Test.** `test_a_total_that_cannot_be_planned_is_gained_once_no_frame_has_it` and
`test_a_gain_is_refused_while_it_leaves_a_component_alone` in tests/runs/test_earlier_fields_under_later_settings.py.
