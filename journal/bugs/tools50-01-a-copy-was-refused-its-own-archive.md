# A copied experiment is refused its own copy of the archive

`tools50/01`, and `links51/03`, where the copy is rewound first.

**Found by** an independent tester (a model) of the operator's tools. 0.6.0 went on.

**How it shows.** A stopped experiment is copied with `cp -a`, with its run folder and the `--out` beside it. The copy's archiver is refused the copied archive.
Nothing is lost: it goes on with a new `--out`. An archive inside the run's folder is not affected.

**Cause.** A copy may not take over an outside archive while its original is in sight. That rule does not ask whether the folder is the original's at all.

**What failed.** [An attempt](../paths/a-copy-known-by-its-contents.patch) let the copy go on if the original had not noted this folder, and had another that reached at least as far.
That is a likeness, and no proof: a copy [took its original's earlier `--out`](links51-01-a-copy-took-its-originals-earlier-out.md). It was undone. It had not helped a rewound copy either.

**Not built.** Equal entries would not tell a copy from an original that has a mirror. Nor would a recorded inode: an archive that is restored, or moved to another
file system, has a new one, and is still the original's only one.

**Test.** `test_a_copy_goes_on_with_its_own_copy_of_an_outside_archive`, in tests/known_issues/test_copied_experiments.py, is expected to fail.

**Ended** by [the manifest](../the-manifest.md), which records where the archive was. An earlier release's archive must have had one job under this one before it is copied.
