# Gained vectors gave one field's values under another's name

`tools13/09`

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** An input read its x components by `bilinear` and its y components by the default. An edit made them `vectors`, with
one method. Every later read had the fields mixed up, with no error. With one such pair, each `get` raised `ValueError`.

**Cause.** A gain holds for an input's earlier versions too, and only today's fields were checked to be alike. The old components fell
into different field groups, and a group takes its first half for x and its second for y.

**Fix.** `vectors_of` leaves out a pair that cannot be turned: one with a field missing, with unlike method, `weight_by`, fill, units,
levels or `extensive`, with an offset, or under `min` or `max`. The run file is still checked against all the declared pairs.

A random test of 10,000 edits and gains, on the specs alone, then found one case left: a merge whose old pair is alike in only some
parts would add turned values to unturned ones. That edit is refused.

**Cost.** Such frames keep the scalars that they had. The merge takes two edits.

**A second fix.** If an input dropped its own pair, and only one of the two fields gained `extensive`, earlier frames were no longer
turned. `refuse_misfits` now refuses that gain while such a frame can be read.

**Test.** `test_components_that_were_read_unlike_stay_scalars_in_their_frames` and
`test_no_frame_of_a_merge_has_a_vector_in_only_some_parts` in tests/runs/test_earlier_fields_under_later_settings.py.
