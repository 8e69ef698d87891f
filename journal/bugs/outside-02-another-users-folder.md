# outside/02: a run adopted another user's folder and token

**Found by** an independent tester (a model) of the guards, in 0.6.0.

**How it showed.** Another user made `--dir` first, with a token of one letter. `up` gave 0, and the brokers admitted
that user.

**Cause.** Nothing looked at an owner or a mode.

**Fix.** `util/own_files.py`. Before a command takes the folder's lock, the folder and its entries must be this user's
or root's, and others lose the right to write there. Gridlink's own folders inside it are searched and closed likewise
if others could write them. A sticky folder is refused, not changed. Every process checks the token's owner. A job does
not begin with a token that others can reach and read. The cache of the compiled bindings has the same guard. A file
system that maps owners, as NFS does for root, is recognised by the owner that a new file gets.

**What failed.** Replacing an exposed token by a new one would be safer than asking for `chmod`, but earlier releases'
archives and recordings, the seals of disks and the keys in etcd are all named by it. Refusing every token of mode 644
shut out copies in private folders, which nobody could have read; those are now just closed.

The first version refused a tmpfs that was mounted as a data folder, since that is sticky: an empty mount is now taken.
It also [kept a running job from stopping](guards21-02-a-link-kept-a-job-from-stopping.md), which narrowed the rule.

**Cost.** Two `stat` calls for each entry of DIR when a command begins. A DIR with a colleague's files in it is refused.
The folders above DIR are not checked, since a project's space is often another user's.

**Test.** `tests/runs/test_other_users.py::test_a_folder_with_anything_of_another_user_s_is_refused_every_time`, and the
three after it.
