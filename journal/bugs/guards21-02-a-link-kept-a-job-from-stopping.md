# guards21/02: a link in the run's folder kept a job from stopping

**Found by** an independent tester (a model) of this release's guards. It came from the fix of
[outside/02](outside-02-another-users-folder.md), and was never released.

**How it showed.** In mid-job, the owner linked a colleague's file into DIR. The final save, `down` and the restart of a
broker were all refused. Root could not use `status` or `down` on a user's run either.

**Cause.** The check of owners was part of the folder's lock, which those take too. And it followed every link.

**Fix.** Only what begins a job or changes a stored run checks the folder. Its entries are checked only if others could
write there, and the owner's own links are not followed. Root may use a token that belongs to the folder's owner. A job
also closes `cluster.sqlite` again, which `chmod -R` may have opened.

**Cost.** None.

**Test.** `tests/runs/test_other_users.py::test_the_owner_s_links_in_the_folder_bar_no_job`, and the next.
