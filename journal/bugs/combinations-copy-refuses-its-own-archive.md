# A copy of a run refused the archive that was copied with it

**Found by** a developer (a model) who ran `python -m tests.chaos.combinations --first 993456 --uneven --archive`.

**How it showed.** After a power cut, the run's folder was copied with its archive in it. The copy's archiver exited with "files from another run".
Nothing was lost.

**Cause.** The brokers had forgotten the last reads, so the archive was ahead of the run. The original would have compared those reads with the
files. The copy has another identity, and took its original's entry for that of a rival which had gone on in the same folder.

**Fix.** In an archive inside the run's folder, an entry of a run that this one was copied from is no rival's. The folder's notes in
`archive-folders/` name those runs. Reads that are made again are compared, and other values still refuse the archive.

**Rejected.** Trusting every entry of an archive in the run's folder. A copy with an absolute `--out` writes into its original's folder.

**Cost.** None. Releases up to 0.4.0 made no notes, so a copy of a run that only they have archived is refused as before.

**Tests.** `test_a_copy_compares_the_days_that_its_own_archive_is_ahead_by`, and against too wide a fix
`test_an_original_is_refused_in_its_own_folder_once_a_copy_has_written_there`.
