# Second reading: the seal, restored disks and stamps

The reader did not write the change. No fault test's limit, timing or seed was changed to make it pass. The new tests use names that 0.7.0
lacks, so they were read, and not run against it. Their cases were repeated with real tools.

| Tests | Change | Verdict |
| --- | --- | --- |
| `known_issues/test_commands_and_backups.py` | Became the two tests of freed inodes in `test_folders_name_their_run.py` | Stricter for a sealed folder. For an earlier release's it tried only a copy that keeps its times, and `cp -r` passed for the original. That is fixed and tested |
| `known_issues/test_lost_seeds.py` | Replaced by a test with `--machines` | Sound, but its `lost` of 6 s hid a wrong error at any longer time. That is fixed and tested. The limit without `--machines` had lost its test, which is restored |
| The leftover voters in `known_issues/test_voters.py` | Replaced by five tests that mark the restore | Stricter for marked restores. The unmarked limit's test is restored |
| The disk that is moments old, in `known_issues/test_disks.py` | Replaced by a test with the mark | The same fault, with the right values after the remedy. The unmarked limit's test is restored |
| `known_issues/test_damaged_stamps.py` | Became two tests in `test_identity.py` | Stricter: all three disks, both files, and two kinds of damage |
| `test_slurm_losses.py`, a first broker that cannot start | It damages both files of the stamp | Sound: one damaged file no longer stops a broker |
| `known_issues/test_restored_folders.py`, and the last of `test_copied_experiments.py` | Moved to `test_folders_name_their_run.py` and `test_adopt.py` | Sound. Two now check that the archive goes on, since it no longer goes by the `run_id` |
| `test_their_disks_cannot_be_mixed` | A copy whose original has moved to a neighbouring folder keeps its `run_id` | Weaker in that, by design, and stricter otherwise. Swapping in all its data folders, or its records, was also tried by hand, and was refused |
| `test_other_users.py` | The hostile manifest lies at the recorded path | Sound: no other place is read |
| `test_a_copy_that_shares_files_with_its_original_is_refused` | It gained a renamed original | Stricter, but it tried only a stopped run. `down` on such a copy of a live run ended its brokers. That is fixed and tested |
