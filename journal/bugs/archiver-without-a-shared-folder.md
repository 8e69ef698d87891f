# An archiver whose ranks shared no folder waited for ever

**How it showed.** Each rank wrote its cells into its own disk's draft, and waited for the others'. That is what `--share` does with the default `--out`.

**Cause.** Nothing told a slow rank from one in another folder. And if one of the folders had served all ranks in an earlier job, their old positions
said that the stream had ended, so a rank there exited with 0.

**Fix.** A rank leaves a file with its pid before it joins. A running rank whose file has never shown is not believed, and at a second look it is refused.

**Cost.** One listing of a small folder for each read.

**Test.** `tests/apps/test_archive_without_a_shared_folder.py`.
