# A copy's guest was refused the archive that was copied with it

`parts9/11`

**Found by** an independent tester (a model) of the ready-made components.

**How it showed.** "Files from another run", where the original only warned of a gap.

**Cause.** Another run's archive may be taken over only where it ends. The original's entries counted as another run's for that rule.

**Fix.** In an archive inside the run's folder they count as its own.

**Cost.** None.

**Test.** `test_a_guest_of_a_copy_goes_on_in_its_archive_after_a_gap`.
