# Undoing a replacement overwrote files that were copied in since

`psmile/16`

**Found by** an independent tester (a model) of the OASIS library.

**How it showed.** The next job began from a mix of the user's files and the dead job's old ones.

**Cause.** `undo_unfinished` put back every old file, whatever stood in its place.

**Fix.** It goes by the digests that were noted already, and touches only what the dead job left. A file that the user
removed stays away. If only the user's files and new ones are there, the job is refused.

**Cost.** Each file is hashed once after such a crash.

**Test.** `test_files_that_were_brought_since_a_crash_stay`, `test_files_that_were_removed_since_a_crash_stay_away`, in
`tests/oasis/test_ends_of_jobs.py`.
