# A backup from just after a move is restored as a copy

`clients40/09`

**Found by** an independent tester (a model) of the clients and connectors. 0.6.0 has it too.

**How it showed.** A stopped folder was renamed, backed up before its next job, and later restored. Its recording and its outside archive
refused it as another run's. Nothing is lost, and a new folder for each lets it go on.

**Cause.** The backup still names the old path and inode as its home. It is found under another name and inode on the same file system, which
makes it a copy, with a new `run_id`.

**No fix is possible from the folder.** No command runs between the move and the backup. So the restored folder is byte for byte a branch
that was made with `cp -a` before the move, and whose original has gone on out of sight. Taking that for its original would move the
original's valid days and frames. The hard link that was tried for archive/09 could show that the last writer is deleted, but a finished control's folder is
deleted just as often, while its archive is kept.

**A note outside the folder was built, and not kept** (paths/note-beside-a-moved-folder.patch). A moved folder's first job left a
hidden file beside it, so that an earlier backup which came to that place passed for restored. The tester's script then held. But so
passed an experiment that had been copied before the move, and was given that name once the original had been put away. On real
brokers its first job moved the original's valid frames to `rewound/`, with no error. Today that job is refused, and nothing is touched.

**Changed.** The refusal no longer advises removing the recording.

**Test.** tests/runs/test_copy_on_another_file_system.py.

**Ended** by [the manifest](../the-manifest.md). A recording no longer goes by the `run_id`.
