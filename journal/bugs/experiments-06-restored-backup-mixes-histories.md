# A restored backup went on into the archive or recording of its abandoned future

`experiments/06`, `connectors/24`, `clients1/27`

**Found by** an independent tester (a model) of experiments: edits, copies and rewinds, and two others.

**How it showed.** After a backup was put in the run's place, an archive outside it kept the abandoned days and threw
the new ones away. If the abandoned run had been rewound, the archiver quit at its first read, with status 0. A
recording replayed new frames and then abandoned ones.

**Cause.** The backup has the run's identity. `Series._contribute` skipped a file that existed, and `archive` swallowed
the `RunStopped` that it raised on seeing a later rewind.

**Fix.** A read that is new to the run is compared with any file or draft that has it already. Equal values go on, as
after a power cut or with a deterministic model. Other values refuse the folder for good, since the next life would take
the read for one that it had written. Files that have heeded more rewinds than the run has had are refused at the join.
A run folder that is moved or removed with the archive in it is now an error, not a clean end. The recorder, whose ranks
share no file, moves the frames from the first different one on to `rewound/`.

**Cost.** A repeated read is read back from its file. A power cut followed by an edit that changes values also refuses
the folder.

**Test.** `tests/apps/test_archive_histories.py`, `test_a_restored_backup_goes_on_only_with_the_same_values`;
`tests/runs/test_recording_is_faithful.py`, `test_a_restored_backup_sets_aside_the_frames_that_followed_it`.

**A second fix.** A rank whose own cells are equal in both histories may read on before another rank refuses, and the new folder then
lacked those days. It now notes each finished file that it agrees with. In the new folder, the ranks that were behind copy its cells from
those files, and from its drafts (`Handover`; `test_no_day_is_lost_if_only_one_ranks_cells_differ`). That costs an empty file for each read
that is made again. Making
all ranks wait for each other's comparisons was rejected, since after any power cut one late rank would stall the rest.

**A third fix.** If such a file had been compressed, or had another header, the day still failed with `DataLost`. Reading the cells back through netCDF
was rejected, since after compression with loss they are not the run's values. The rank has those values as it compares, so it now keeps them
beside the file, and the last rank to agree removes them (`test_no_day_is_lost_or_rounded_as_a_compressed_folder_is_left`, and the test after it).
A read that is made again costs one more synced write. If only some ranks ever make it again, as in a refused folder, their copies stay in `.gridlink/`.
The one read that a rank repeats at its start is copied only if the file is no longer intact, or most jobs would leave copies. So one day can still be
lost, loudly: if a rank is killed between that get and its copy, and the file is compressed after its restart and before the new folder is begun.

Telling a restored folder by a mark in it was rejected: it would refuse the ordinary recovery in which the values
are the same, and machines need not share a folder.
