# An old field's offset was added after `normalize = "cell"`

`tools13/10`

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** A lagged input converted K to degC. An edit set `normalize = "cell"` and wrote the field as an expression. The next
read gave -123 degC in a coastal cell.

**Cause.** The run file's rules were checked only for today's fields, and earlier versions are served under today's settings.

**Fix.** `refuse_misfits` holds every kept version to the rules for offsets and for `weight_by`. It refuses only a clash that the edit
brings, so that a run which had one already can still be mended. A frame that was read counts too, since it may be asked for again.

**Cost.** The change takes two edits, a job apart.

**Test.** `test_a_setting_waits_for_the_frames_that_it_would_make_wrong` in tests/runs/test_earlier_fields_under_later_settings.py.
