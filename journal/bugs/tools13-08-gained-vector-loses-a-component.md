# A gained vector lost the saved steps of a component that was read alone

`tools13/08`

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** A reader took only `u`. One edit gave the output `vectors` and let the reader take `v`. Every `get` then asked for
`v`. After `--redecompose` the unread steps had no `u`. Gridlink 0.4.0 did not do this.

**Cause.** An old field was marked as a scalar only if its partner had not been put. So the planner refused the old `u`, and the next
edit took it for a field that no frame ever had.

**Fix.** `with_scalars` marks each earlier field whose source becomes a component. A gain that reaches an input's versions is now an
edit, since only an edit can mark and rename them. An edit drops a doubtful field only if it was doubtful before the gain.

**Rejected.** Letting `lone_components` pass over every earlier field is shorter. But a component that was alone from the start would
then be served unturned, with no error.

**Cost.** Such a gain has an edit's conditions, as that the last job ended with `down`.

**Test.** `test_a_component_that_was_read_alone_stays_a_scalar_in_its_frames` in tests/runs/test_earlier_fields_under_later_settings.py.
`test_a_component_that_was_alone_from_the_start_never_passes_for_a_scalar` guards against the rejected fix, and passed before too.
