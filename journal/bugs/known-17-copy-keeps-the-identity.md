# A copy on another file system kept its original's identity

`known/17`

**Found by** independent testing by a model before 0.4.0, and listed as a known issue.

**How it showed.** A run was copied to another file system, and the original was moved into a subfolder. Both went on
under one identity, so a data folder of one was accepted by the other.

**Cause.** A copy is known by finding its original. That was looked for only where it had been, and beside that.

**Fix.** The search now also looks one folder down, under the same name. That cannot be the whole cure: `mv` to another
file system is a copy and a removal, so a copy whose original is out of sight is byte for byte a moved folder, and a
moved folder must keep `link.run_id`. So the disks get a second mark, `crossing`, which is drawn anew whenever the
folder has come to another file system. The two may still share a `run_id`, but neither accepts the disks of the other.

**Cost.** After a move to another file system, a data folder from before the move is refused, and has to be moved away.
What goes by `run_id` alone, an archive or a recording, cannot tell two such runs apart.

**Test.** `tests/runs/test_copy_on_another_file_system.py`.
