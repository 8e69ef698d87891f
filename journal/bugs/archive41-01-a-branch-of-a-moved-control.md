# A branch of a control that had just been moved took its valid days

`archive41/01`

**Found by** an independent tester (a model) of the archiver's fixes. It came from the second fix of [archive/09](archive-09-files-of-a-renamed-input.md).

**How it showed.** A finished control's folder was moved to another file system, and copied before it had started there. The copy was rewound, and
8 of the 10 days in the control's outside archive moved to `rewound/`.

**Cause.** A hard link showed that the folder which wrote there was deleted, and any folder of that run then passed for its successor. But such a move
deletes it too, and so does packing a control away.

**Fix.** That rule is undone. It cannot be made sound: no command runs between the move and the copy, so the two are byte for byte alike, and neither can see the other.

**Cost.** archive/09 is open again for a run that was restored or moved. Its abandoned days stay, with a warning.

**Test.** `test_so_does_a_copy_of_one_that_has_just_moved_to_another_disk` in tests/apps/test_archive_that_nobody_goes_on_with.py. It was seen to fail without the fix.
