# Where machines share no folder, a copy of a run just restored takes its archive

`links52/02`

**Found by** an independent tester (a model) of moved and restored folders. 0.6.0 has it too.

**How it shows.** Each machine's folder was restored in its place, with another inode, and then copied beside it. The copy started first. It moved
the run's days 3 and 4 to `rewound/` and wrote its own, with no error. The run was then refused its archive.

**Cause.** It is [`links51/02`](links51-02-a-copy-took-a-restored-runs-archive.md), where that fix does not reach. The restored folder lacks the recorded inode, so
it is not found as the copy's original. And `RunFolder.identify` does not ask whether a folder was written anew if machines share none. So both keep the run's identity.

**No fix was tried on real runs,** for lack of time. Asking that of each machine's folder makes the test pass, but one machine's folder that
is written anew under another name would then leave its run.

**Remedy.** Run one job of the restored run before copying it. That was tried on real runs: the copy is then refused, and the run goes on.

**Test.** `test_a_copy_of_a_machines_restored_folder_is_a_run_of_its_own`, an expected failure in tests/known_issues/test_restored_folders.py.

**Later.** With the [seal](../sealed-folders.md), any other folder of the run at the recorded path is the original.
