# A forgotten start made a guest's valid days pass for abandoned

`archive43/01` and `05`, caused by the fix of `archive41/02`.

**Found by** an independent tester (a model) of the mended fixes to the archive.

**How it showed.** Machines shared no folder, and a guest had outlasted a crash of the brokers. After a copy of the run, or 200 starts later, all its valid days moved to `rewound/`.

**Cause.** The records had forgotten the start in which the guest began, but kept the one that it outlasted. Any start in common was taken to show that the first had been undone.

**Fix.** Only an earlier start shows that.

**Cost.** None.

**Test.** The last case of `test_which_reads_of_another_machines_life_are_in_question`, in `tests/launch/test_archives_of_machines_apart.py`. It was seen to fail without the fix.
