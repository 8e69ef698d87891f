# Second readings of changed tests

A developer (a model) who had written none of these changes asked whether each new test is as strict as the old one. Other verdicts are in
the bugs' own files. Only the one that says so was tried with its rule taken out; the rest were read.

| Test | Verdict |
| --- | --- |
| The callers of `down_after_a_loss` | Stricter: `down` must now fail, and the rest is unchanged |
| `test_down_tells_if_no_producer_was_told` | Other behaviour. The one error moves from the producer to `down`, so a script that ignores `down`'s status replays uncompared |
| `test_puts_wait_while_every_disk_is_stuck` | With ten puts it passed with the gate's wait taken out. It makes one again, and now fails so |
| `test_a_data_folder_deleted_under_a_live_broker_loses_nothing` | As strict: its own removal raced with the broker. A half-removed folder is no longer met by chance |
| The expected failure of `disks7/03` | As strict, over more puts |
| The two simulator cases that now hold a `ReadDone` | As strict: the loss that seed 0 gave is now forced |
| `test_a_rank_over_land_that_had_read_on_leaves_no_gap_in_a_new_folder` | Both orders are now certain. Ranks that start together are no longer tried |
| "a new frequency" in `test_uneven_steps_are_not_gaps` | Sound: the old series was the bug of `known/21`, and has its own test |
| The stand-in's added field and renamed reader | Stricter: they demand the values, where a warning or a refusal had served |
| The tests of held records | Stricter about stale puts, and the advice is tried. Series whose spacing grows, which 0.4.0 took, are now refused |
| `test_one_scratch_mask_serves_arrays_that_are_masked_for_a_get_alone` | Deleted, and its program is now refused. That is a break with 0.4.0, not a correction |
| Second-order maps | Stricter for totals. The case of `normalize = "cell"` and the expected failure became refusals |
| `tools6/07 --ahead` | The script is right: reads are promised back to `restart_time`. It is an open bug, though a loud one |
