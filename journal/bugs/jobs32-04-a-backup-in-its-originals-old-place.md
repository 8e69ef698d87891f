# A backup in its original's old place speaks for it (open)

`jobs32/04`

**Found by** an independent tester (a model) of the fixes to jobs.

**How it shows.** After `mv m0 exp/control; cp -a exp/control m0` and a start of the original, `down` or `detach` on
`m0` acts on the live run. `down` did so in 0.6.0 too.

**Cause.** `was_rewritten` in `wire/identity.py` needs another path, and `original_of` finds no folder that was both
moved and renamed.

**Test.** `test_a_backup_in_its_originals_old_place_does_not_speak_for_it`, in
`tests/known_issues/test_commands_and_backups.py`.
