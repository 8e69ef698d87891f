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

## Old forms run on the new source

Another developer (a model) read these, and had written none of them either. Where a test of `c43abd6` was changed or deleted, its old
form was also run on the new source. "Old form passes" says that the change was not needed to get it through.

### Stand-ins and archives, from `56c46b3` to `1cfed7a`

| Test | Verdict |
| --- | --- |
| `test_a_model_with_checkpoints_reads_what_it_does_in_an_unbroken_run` | Stricter: two ranks, one without sources. Its lines are sorted, but each has its rank and time |
| `test_a_model_that_cannot_restart_is_not_started_twice` | Stricter: the refused job makes no read, and the next makes all |
| `test_a_mask_that_has_widened_stays_so_with_files_that_have_less` | As strict: the same values, now with no option |
| `test_the_mask_stays_for_an_archiver_that_has_taken_it_and_fills` | Narrower, and rightly. An archiver that does not fill must now write an unbroken run's files, by `test_its_archive_is_that_of_an_unbroken_run` |
| `test_no_file_has_values_of_both_meanings` | It was weakened by a patch of the launcher, and `c43abd6` restored it |
| The expected failures of `parts3/02` and `edits2/02`, deleted | Sound. The fixture `restored` has both cases of the first, and its test demands exact statuses and values. The old form of the second passes |

### Since `c43abd6`

| Test | Verdict |
| --- | --- |
| `test_a_rank_that_has_only_land_keeps_in_step_and_ends_with_the_job`, `test_a_rank_over_land_leaves_no_drafts_ahead_and_takes_every_checkpoint` | As strict: each only waits for more before `down`, and asserts the same. The old wait could hold by the last job's cursor, and a rank that joins after `down` is meant to get `RunStopped` |
| `test_a_kept_frame_keeps_its_mask_and_a_kept_mask_follows_if_asked_to` | Sound: the old one demanded a refusal of right input. That input must now be filled, and four ways to share a mask with a stranger must still be refused |
| `test_no_mask_widens_until_all_ranks_are_at_one_read` | Stricter: a plain read too, and the advice is tried. Old form passes |
| `test_a_model_that_cannot_restart_is_not_started_twice`, again | A harder case in place of the plain one: the stand-in is slow, and inside a script. Old form passes |
| `test_fields_of_a_get_share_only_what_they_agree_in` | Stricter by one refusal |
| The expected failures of `experiments/06` (compressed files) and `values4/04` (a guest that comes first) | Old forms pass, and the plain tests demand the values too |
| That of `stored/01` | Sound. Its old form still fails, since it patched the local launcher into a state that no user has. The new test has four machines with their own folders |
| That of `stored/03` | Other behaviour: a refusal that changes nothing, where it asked for the old weights. Of the two ways forward, the test tries the renaming; the other was tried once |
| `test_only_integers_are_taken_for_packed`, `test_edges_with_one_reading_are_taken` | Narrower than their first forms. Packed floats, and one column that runs west, are now refused. Both are ambiguous and have upgrade steps, but they are breaks with 0.4.0 |
| `test_a_write_that_must_be_on_disk_waits_out_a_stall_too` | Stricter: its synced case is no longer expected to fail |
| The expected failure of `storage/05` | Twice the pieces. With the old number it passed on a fast core, and so showed nothing |
| The launch tests' models write their first line at one stroke | As strict: the same text |
| `test_no_mask_widens_until_all_ranks_are_at_one_read`, again | Narrower, and rightly. With no `fill`, a rank without sources may now be behind, so that case's old form fails. Tried once, both its ranks then read what an unbroken run's do |

### The disputed `edits8/04`

It is no bug. The script wants `fill = "nearest"` to reach cells that are invalid in a step, and docs/methods.md says that those are not filled.
What is promised is that after a mask widens, every read is that of a run which had all the files from its start. With the script's own files and
model, such a run has the same holes in hours 24 to 26, and in all before. Its values and fractions from hour 24 to 47 equal the chain's, bit for bit.

### The disputed `tools9/04`

Its script allows 30 s from `down` until the ranks are gone, and no page gives that time. But promise 8 read as if they went at once. That they may
stay for `timeouts.lost` is a limit, which the promise has to state.

### Races in the new tests

Each plain test that was added since `c43abd6` was run several times, most of them also with four workers on two to eight cores of a loaded machine.
One failed, once in six: `test_the_replay_has_the_old_weights_and_the_job_after_a_checkpoint_todays`. The fault was the fix's. It told a read that must be
repeated by the cursor, which a new life's first get sets back, and that get could come before the weights were chosen. The fix's author now notes
the cursor as the job begins, and the test forces that order. It then passed twelve times in each order.

The requeued case of `test_slurm_chain_script.py` had asserted the bug `edits10/02`. It still demands the exact arguments of both jobs.

## Settings, forcing and weights in 0.6.0

| Test | Verdict |
| --- | --- |
| `read_across_the_edit`, and `test_the_edit_is_taken_though_only_one_rank_lies_beside_the_invalid_source` | Stricter: both ranks are refused, and both ranks' values are checked |
| `test_a_river_is_shared_out_and_keeps_its_sum`, `test_one_edit_may_add_strays_and_a_total`, and the seed of `tests/fuzz/settings.py` | As strict: only their run files changed |
| `test_a_series_may_slow_down`, `test_a_forecast_with_a_file_for_each_record_may_change_its_frequency` | Changed on purpose. They demand the refusal, and then the same values |
| Two cases of `test_uneven_steps_are_not_gaps`, now `test_a_change_of_spacing_is_bridged_only_on_request` | Likewise, through a real stand-in. It read only three days, which ends before the weekly case's change of spacing. It now reads to the last record |
| `test_they_go_on_with_their_grids_and_say_so`, `test_a_stand_in_whose_vectors_name_an_angle_goes_on` | As strict, with `--origin`, which is an upgrade step |
| `test_eastward_winds_are_not_turned_for_a_guest_with_another_folder` | The file that it removed is no longer written |
| `test_cyclic_columns_may_be_halos_with_indices_that_no_rank_owns` | Stricter: its ranks are in different shards |
| The expected failures of `clients9/08` and `values2/02`, deleted | Sound: one cell is flagged, and the other input is refused |

## Edits, and the changeover of weights

| Test | Verdict |
| --- | --- |
| `test_an_edit_waits_for_the_replay` | Stricter: refused up to the bound, and taken at it |
| `test_a_power_cut_of_synced_copies_bars_no_edit` | Stricter: both orders, and the values |
| The four "no mean" cases of `test_archive_recounts_a_month.py` | Three now demand the exact month. The fourth demands that only the changed field is missing |
| `test_copies_of_totals_outlast_a_lead_over_the_latest_cut` | As strict. The last day is in the totals themselves |
| `test_stored_archive.py`, with gains | As strict. Another test has the refusal without that command |
| `test_a_replay_of_0_4_0_counts_a_cell_once_that_another_rank_repeats` | It accepts `DataLost`, as was decided, and now checks the frames |
| `experiments/06`, `edits2/02`, `last12/draft` | Deleted as decided. docs/archive.md has each as a limit |
| `test_a_read_that_some_ranks_have_made_is_ended_with_their_weights` | Stricter: one rank passes the changeover first |
| `test_all_shards_and_regrid_workers_change_over_at_the_first_read_that_was_kept` | Weaker: no old read followed the failover. Restored, as a second case |
| `test_the_replay_has_the_old_weights_and_the_next_read_todays`, `test_an_edit_waits_for_a_checkpoint_or_a_rewind` | As strict |
| `test_keep_first_is_the_way_for_jobs_that_never_end_at_a_checkpoint` | Its replacement left out `keep-first`, which a refusal still advises. Restored |
| `test_weights_kept_by_0_5_0.py`, `test_what_0_4_0_began_goes_on.py`, `test_excused_refusals.py` | As strict. Only the deleted warning is no longer demanded |
| `test_a_stored_run_is_excused_a_second_order_map_only_where_a_new_one_is_refused` | As strict, for behaviour that changed on purpose |

## Closes, copies and file system errors in 0.6.0

Read by a model that wrote none of these changes.

| Changed tests | Verdict |
| --- | --- |
| `test_waiting`, `test_next_job`, `test_closes_under_a_supervisor` | Stricter: they demand the hold, its cause and the kept reads |
| `test_closes_before_a_power_cut` | As strict. A producer's close now shows that a close stands |
| `test_restart`, the guest's mean | It had lost its lower bound, and would have passed if nothing was released. That is demanded again |
| `test_restart`, the consumer under load; the simulator's `test_guests` | Stricter: every step |
| `test_a_consumer_that_returns`, and the test that moved there | The same demands, on a folder that 0.5.0 stored |
| `test_old_disk_beside_a_bad_one` | Adds the `DataLost`, and keeps the rest |
| `test_closes_and_restarts`, `test_what_a_crash_is_blamed_on` | Stricter: no loss, where a loud one was enough |
| `test_archive_uneven_ends` | The same days. The merge's test went with the wait that it tested |
| The simulator's `test_rejoins` | Each message that remains is still lost, and the wait is bounded on both sides |
| `test_machines`, another run file | As strict. It waits for brokers, since no rank starts so early now |

## Settings that are taken again

| Test in `test_settings_obeyed_or_refused.py` | Verdict |
| --- | --- |
| `test_the_settings_of_a_command_need_one`, now `test_a_command_may_be_commented_out_while_its_settings_stay` | Changed on purpose, back to what 0.5.0 took. It covers the same three settings |
| The refused cases of `initial`, and of `grid` for scalars | Likewise. But `initial` for a merge, and for a mean, were in neither list. Both are now in `TAKEN` |

## Repeated reads and held handlers in 0.6.0

| Test | Verdict |
| --- | --- |
| `test_interrupts`, and the tests of `test_calls_that_are_broken_off`, `test_handlers_that_return`, `test_interrupts_on_rare_ways`, `test_interrupted_then_closed`, `test_errors_that_an_interrupt_hides` and `test_where_an_input_begins` that now send real signals | As strict for handlers that are held back, and a swallowed interrupt now fails. They stopped covering a handler that compiled code chains to, and that broke. It is now held back too, with a test |
| The simulator's `handlers.py` | It imitates the rule, so only the real signals test the C |
| Deleted tests of calls from handlers, `core14/08`, the codec's watchdog and the interrupted dial | Sound: no handler runs there, and six kinds of call are tested to be refused |
| `test_signals_in_warnings` | Its case is in `test_held_signals` |
| The expected failures of `clients1/13`, `values7/01` and `core8/04`, deleted | Not fixed: it is numpy's behaviour, and the manual says so |
| "Has not touched its arrays", in Python and C; two tests of views in `test_arrays_as_meant` | Weaker on purpose. An interrupt at a get's end may leave `out` filled, and an array with an earlier view needs `[...]`. Both are upgrade steps |
| `test_next_time_does_not_spoil_a_merge_s_replay_whose_first_get_has_begun` | As strict in `next_time` and the values |
| `test_traffic`, `a_successor_joins`, the referee | Receipts are counted and bounded; a zombie's read must be marked; no skipped read is excused |

## Mended set-ups, and the demo's overhead

| Test | Verdict |
| --- | --- |
| `test_a_folder_whose_files_are_all_finished_is_left_untouched` | As strict. It still demands a `.compared` file first |
| `test_a_rank_that_dies_before_any_system_call_can_write_the_read_again` | As strict: the writer has no other thread, and over 20 calls must be fatal |
| `test_locks_that_other_nodes_cannot_see_are_refused` | As strict |
| `test_a_sum_waits_for_its_last_member_and_gives_all_the_same` | As strict. It checks each model's sum and the global one |
| `test_work_that_coupled_steps_leave_behind_is_theirs_and_drift_cancels` | Stricter on overhead. Weaker on processor time, since only one rank has any. Restored, as a test of its own |

## The testers' own fixes

| Changed test | Verdict |
| --- | --- |
| `test_a_rank_that_detaches_holds_nobody_and_goes_on_putting` | Changed on purpose. Both cases still demand 28 puts that nobody holds |
| `test_where_all_recover_together_they_are_kept_until_the_next_cut` | Sound, but it made no put after the detach, and so missed a deadlock. `test_recovering_together.py` now does |
| `test_no_machine_exits_with_0_if_the_last_steps_cannot_be_saved` | As strict: its set-up became a fixture |
| `test_restart`, the guest's mean; `test_choice_of_weights`, the changeover; `test_a_half_planned_input_is_left_to_that_release` | Stricter, by a bound or a second case |
| `tests/chaos/supervised.py --together` | The same demands. Its viewer now takes checkpoints, so it no longer has a reader that restarts alone |
| `tests/simulator/together.py` | It allows one more error, that the rank is being restarted, and only after a rewind. The checks of reads are unchanged |

## Detaches, seams, old weights and signals

A developer (a model) who had written none of these read each beside its old form, and ran none.

| Changed test | Verdict |
| --- | --- |
| `test_a_rank_that_detaches_holds_nobody_and_goes_on_putting` | Weaker, on purpose. A rank with checkpoints now takes one before the 28 puts, where the detach alone had to make room. The new case without checkpoints keeps the old demand. `test_the_reads_that_a_restart_repeats_are_kept_until_the_next_checkpoint` demands eight puts before the checkpoint, and the replay that the old rule lost |
| `test_a_total_counts_once_though_the_seams_sides_are_in_two_shards` | Stricter than the expected failure that it replaced: 1e-10 for 1e-9, two grids, two shards, and the same values as on one rank. Its source is rectilinear, where the old one was a polygon. `test_a_total_counts_once_across_the_targets_seam` has that source, without brokers |
| `test_a_total_is_kept`, in `test_single_precision.py` | Stricter: the same tolerance, and the columns at the seam are no longer set to zero |
| `test_a_merges_parts_change_over_at_one_read` | Stricter. The parts had only to agree. Now both must have the old weights for four reads, and the fifth must have no sliver |
| `test_so_is_a_half_made_read_or_a_replay_of_which_no_shard_has_a_plan` | Stricter. The expected failure took a refusal or the old value. On the same fixture and one more, this demands a refusal by `check` and `up`, an unchanged manifest, and right reads after a rewind. The fault stays open for 0.4.0's folders, with its own expected failure |
| `test_of_a_thousand_cards_a_rank_opens_a_few` | Stricter: still under 12 cards, and now at least one. It leaves out only other runs' cards |
| `test_flags_and_the_handlers_of_compiled_code_are_left_as_they_are` | As strict on the kernel's handlers and flags. Weaker on `signal.getsignal`, on purpose: it gave the user's handler, and now gives a wrapper, even after the call. That must wrap the same handler, and not be swapped again |

## Level edits, scratch drafts, months and late OASIS failures

A tester (a model) who had written none of these read each beside its old form.

| Changed test | Verdict |
| --- | --- |
| `test_a_month_outlives_a_rewind_to_a_new_cut_though_a_day_was_moved_away` | As strict on the archiver: the same stop, cut, rewind and missing day. Only the model's replay is no longer compared |
| `tests/simulator/test_edits.py` | Stricter on the edit's time. But it rewound from t=11, before any later cut: t=15 is restored. It no longer goes back past the edit, which now needs a stopped run. `test_killed_halfway.py` now kills that rewind, and an undo, at each change of a file |
| `down_and_redecompose`, `tests/chaos/rewinds.py` | They edit only level runs, as the rule demands. Their faults and checks are unchanged |
| `test_late_failures.py` | It demands a refusal where the expected failure demanded the old file. With both old cases, and after `undo` the old bytes and first value, no wrong rerun passes |
| `test_stand_in_rejoins.py`, `test_files_are_dated_past_the_292_000_years_that_cftime_counts` | Stricter: values take the place of refusals |
| `test_after_0_4_0_readers_wait_for_a_stand_in_that_passes_for_a_model` | Weaker, on purpose: it allows one refusal and a rewind. The reads must still be an unbroken run's |
| `test_archive_histories.py`, `_changes_folder.py`, `_files_moved_away.py`, `_land_left_behind.py` | Changed on purpose, and each still names every day's value. The deleted ones needed a rank that reads ahead |
| The referee's `due_times`; forcing with `--stamped`; `test_a_viewer_that_cannot_join_a_rewound_run_shows_nothing_abandoned` | The same demands |
| `test_a_model_that_gets_the_step_before_is_not_sent_back_as_it_gains_checkpoints` | Deleted on purpose: such a model now restarts at its next read, which is an upgrade step |

## Backlogs, lost nodes and rebuilt records

A developer (a model) who had written none of these read each beside its old form.

| Changed test | Verdict |
| --- | --- |
| `test_backlogs.py`, for `test_copy_ahead.py` | Stricter on puts, which now wait for no old step. Weaker on purpose on drains: one waits for a copy that never ends |
| `audit.check_message` | It was weaker: any disk could lack blobs with no alarm. Now only one whose broker was told to copy that shard late may |
| `audit.readable`, `test_log.py` | As strict for whole holders. A partial one is excused only for blobs that it never had |
| `World.can_lose` | It follows the promise: a second loss is due only once two copies are back. A scripted case demands `DataLost` otherwise |
| `test_old_records.py`, `test_identity_apart.py`, `test_machines_that_disagree.py`, `test_machines.py`, the three Slurm tests with no spare | The same assertions, or narrower ones, in a changed set-up |
| `test_no_new_run_takes_a_refused_grid` | The same assertions. `test_the_next_job_gets_the_frames_that_0_3_0_gave` still needs the variable |
| `test_a_broker_with_a_large_backlog_is_given_the_time_to_encode_it` | It demands the promise, that the broker is not given up, with a control. Nothing checks the assumed pace of encoding against a real shard |
| `test_a_checkpoint_waits_out_a_stall_of_the_coordinator_s_records` | The stall is three times `lost`, where it was over seven. Both are past the old failure |
| The other expected failures that became plain tests; `test_lost_shares.py`; `test_restarting_together.py` | As strict or stricter |
| The fuzzed carryovers | The same damage and verdicts. The run file gains `keep-first`, without which the edit is now refused |

## Lines, the courier and the usual get

A tester (a model) who had written none of these read each beside its old form. Every hold in the simulator's
`test_rules.py`, `test_step.py` and `test_traffic.py` was seen to catch a message.

| Changed test | Verdict |
| --- | --- |
| `a_zombie_reads_at_a_replaced_near...` | Weaker, and mended. It had failed in memory, and was moved to disk. Its probe waited in `Input.commit`, which a usual get never enters, so the zombie ran on to the next read. It now stops in the intended get, and asserts so. It runs in memory again, where the successor can repeat the read that far confirmed, but no longer the one before |
| `a_note_is_lost_with_its_broker...` | Weaker, and mended: it ran only on disk, and now runs in memory too |
| `its_neighbour_goes_back`, `test_a_read_goes_wrong_without` | The mutations were tried only on the usual get. They are now caught on all three ways |
| The other holds of `Noted` and `Receipts`; `a_consumer_waits_on_its_route...`, `source_has_rotted...`, `ranks_write_slots...`, `_freeze_and_fail_over`; the changed mutations | As strict: the referee is the same, and each mutation is caught |
| `both_holders_are_replaced_in_mid_window...` | As strict. A wrong mean is what its rule prevents |
| `test_an_interrupt_does_not_hide_that_a_replay_differs` | As strict: either of two places will do, but the sweep must now pass the call's end |
| `test_a_get_that_fails_after_its_frame_is_built_leaves_its_array` | The same demand, of an array that takes a copy. A new test covers one that is built in place |
| `test_calls_that_are_broken_off.py`, `test_interrupts_on_rare_ways.py`, the cut-off rank, `test_a_put_returns_only_once...` | The same demands |
| The users of `tests/visible_writes.py` | As strict on the writer's steps. Of the C write's errors, a moved file and a bad descriptor are tested. Its retry without `O_DIRECT` is not |
| `test_lent_bodies.py`, `lent-frames` | As strict. The first now runs with and without a line |
| `protocol/cases.py` | Without `SYNCED`, five of the six moved variants break nothing, and `far_unasked` meets another assertion. The synced cases have smaller bounds than before. Run once with the old ones (two failovers; three lives; two interrupts), they hold |
| `test_a_shard_that_leaves_a_slow_holder_serves_while_its_backlog_is_copied` | The order is reversed on purpose, and the copy must now end. Like the old test, it checks only the order in the logs. `tests/runs/test_backlogs.py` checks that puts go on meanwhile |
| `test_a_region_across_the_seam_has_the_sources_own_cells` | Changed on purpose, and as strict: all 15 cells are compared, and the mesh's land must be missing |
| `test_vector_gained_in_a_window.py` | The same demands, of the function that now makes the gain |

## Tests that raced, and fine polygons

These were read, and their old forms were not run.

| Test | Verdict |
| --- | --- |
| `test_a_fill_waits_for_a_consumer_rank_that_was_behind` | As strict. Only its wait changed, to the release that the refusal depends on |
| `test_a_spare_replaces_a_machine_that_the_demo_loses` | Unchanged. Its report is given the lost machine's folder too |
| `tests/plan/exchange.py`, and the tests of fine polygons | No assertion was changed. The helper passes on the cells' diameters |

## Strays, exit status 75 and `--go-back`

These too were only read.

| Test | Verdict |
| --- | --- |
| `test_strays_in_a_map.py` | As strict. The grid that was refused is now taken, and must get the map's values in every cell |
| Five tests in `tests/launch/` whose status 1 became 75 | Changed on purpose. Each case still demands one status |
| `test_rebuilt_records.py` | The same demands, with `--go-back`. Two tests recover without it, and a new one checks the refusal |

## The fixes of 0.7.0

Independent testers (models), who had written none of these changes, read each. Most were not run with their rule taken out.

| Test or script | Verdict |
| --- | --- |
| The script of `outside/04` | The old one waited in its own close. The new one has the same verdict, and was run: it fails on 0.6.0, and holds here |
| `test_token_stays_secret.py`, and three tests of the viewer's page | Outdated by the design. Every check of values and refusals stays |
| `tests/chaos/nemesis.py`, `_finish` | A wait that renewed with progress passed a run that only crawls, and was taken back. It is now as strict as before, but for `--halvard --hasty`, which has 260 s for 120 |
| `test_replays_after_a_power_cut.py`, `test_digest_comes_first.py`, and the chaos models and checker | Stricter: the old ones pinned the serving of a differing replay |
| `test_put_ahead_of_a_cut.py`, `simulator/test_between.py`, `between_model.py`, `test_inexact_after_a_power_cut.py`, `test_detaching.py` | Outdated with deferred checkpoints. The new test of `wait=False` does not show that the put returns early |
| `simulator/test_together.py` | Accepted, but no case there shows any more that `needs_rewind` is needed alone |
| `launch/test_between_puts.py` | Accepted, but one row met another refusal than before |
| The script of `history/06` | The old one demanded that day 31 be served as day 35. The new one demands the refusal |
| Two tests of `test_slurm_losses.py`, and one of `test_absent_holders.py` | They demanded losses that syncing prevents. The `together` cases keep the old assertions |
| `test_what_a_crash_is_blamed_on.py` | The old one demanded `jobs/13`'s loss. The new one missed slow crashes, which were [a bug](bugs/README.md) (`jobs21/02`) |
| K32, K33, and a rank that crashes after `detach()` | Agreed, by reading, to be no bugs |
| `test_totals_of_0_4_0_through_cdo.py` | Stricter: it checks the total, not a warning |
| `test_rebuilt_records.py`, `test_voters.py`, `test_seating.py`, and the scripts of `voters/12`, `13` and `17` | As strict, with `--go-back`. `test_founder_dies.py` did not take `recover`'s own path |
| The chaos run's choice of voters | Right, but its wait for three votes keeps a fault from meeting a move of the round before |
| Seven tests of the archive | Each asserted a bug's behaviour. Two had become weaker, and were made strict again |
| `test_frames.py`, `test_large_frames.py`, `test_guests.py`, `test_initial.py` | The last three had become weaker, and now assert that no memory is shared |
| Three tests of forcing, and two of OASIS | Outdated by the fixes, and as strict |
| The script of `tools20/04` | Its lock no longer exists. The new trigger is within the same step |
| The script of `known/12`, and `test_credit_after_a_power_cut.py` | Outdated by K9 and K10. The script is stricter, and was run: it fails on 0.6.0, and holds here |

## Later fixes of 0.7.0

Independent testers (models), who had written none of these changes, read each. Tests that are not named were as strict or stricter.

| Test or script | Verdict |
| --- | --- |
| The scripts of `known/02` and `33`, and five tests of `recover` | As strict, with `--go-back`, which `voters/19` made necessary. The scripts were run in both forms |
| The script of `lab/11` | The lead developer (a model) agreed that it waits for what was never promised: the second job's viewer stays too, so that job waits for Ctrl-C |
| The tests of `jobs21/03` and `06` | The first covers only `detach_on_close`. The second catches the bug, but lost its bound of 5 s |
| `test_files_that_grow.py` | Weaker than the expected failure that it replaced, whose writer kept the file open. That case is still open |
| The lone record of `cdo daysum` | Reversed, not fixed: the input has two readings |
| `test_a_sum_before_a_merge_may_be_of_another_variable` | Narrower, and rightly: its old input is a total |
| The finished guest's abandoned days | Narrower: no case has `admin.rewind` on live brokers, and one no longer checks the guest's status |
| The broken heap in a large file | It has a real file now, but takes an exit for an error |
| The copies of a live run across a stop | Wider, but all now have checkpoints, and one `DataLost` is forgiven |
| `core6/06` in `test_guests.py` | A little looser on where the guest begins, but it reads every step |
| The viewer's case of `lab/04` | Reversed, soundly: the new test starts the viewer, and sees it read |
| `tests/simulator/leaving.py` | Its author had changed the workload after failing seeds, and that hid `cuts31/03` and `05`. One check was loosened too far |
| `leaving.py`, once more | The workload is back, and the check stricter. A guest that was never started need not read |
| `test_a_second_power_cut_does_not_lower_the_bound_below_what_the_first_took` | Weaker: it removes one shard's digests, not all. Another test has the marks with none left, but not the credit |
| The mutations `a_new_life_s_word_vouches_for_old_reads` and `cursors_are_answered_before_the_sync` | Weaker: they remove three and two rules together, so the first of each is not shown to be tested alone |
| Slurm's `lose` | Narrower, and truer to a power cut: all processes are stopped first, so none sees another die. The assertions stay |
| Slurm's `REBOOT` | Narrower: the first node's connections to the rebooted one are reset. None is closed in good order, or stays silent |
| The broken heap in a large file, once more | Wider by an attribute's heap, but it has other damage, and calls `open_file`, not `Grid.from_file` |
| `test_directions.py` and `test_views_of_masked_arrays.py` | Weaker, as their fixes were undone. `public/13`, `clients1/13`, `values7/01` and `core8/04` are expected failures again, with fewer cases |
| The stale records of `test_dates_and_zeros.py`, `test_arrays_as_meant.py` and `test_each_record_as_meant.py` | Weaker, likewise: the refusal comes one put later, and five for a month. The first put past a file's end is an expected failure (`values5/06`) |
| The reader that left without the cut's checkpoint, in `test_nothing_after_the_cut_is_final.py` | Reversed with its fix: one that has read at the cut now goes back with the run. The old outcome stays for one that has not |

## Fixes of guests, directions, leaving ranks and partitions

Independent testers (models), who had written none of these changes, read each. Tests that are not named were as strict or stricter.

| Test | Verdict |
| --- | --- |
| `history_of_get` in `tests/simulator/between.py` | As strict. A mutant that restarts one step late fails 10 of 26 seeds |
| The workload of `tests/simulator/leaving.py` | Rightly changed: a detached rank had stayed open without checkpoints, which the manual forbids. The old one still hangs on its four seeds |
| Its referee's `joined` | Looser only as the fix needs, but the excuse outlasted a rewind. A stricter form passed 50 of 50 seeds, and two mutants survived those |
| The slow third disk | Weaker: it asserted that puts stay slow. The expected failure is back |
| A guest's series of directions | Weaker: none resumes a series with `__directions` files, which no release wrote |
| `test_a_command_has_its_own_folder_and_variables`, and the stand-in whose command never joins | As strict. They follow the fix of `tools30/01` |
| `test_a_voter_takes_a_new_tenure_on_hearsay_only_for_want_of_a_quorum` | As strict. Its old input has a test of its own, with the opposite result, which is the fix |
| The oracle of combinations, for float32 in `degC` | The test was wrong: the product gave the correctly rounded mean. As strict otherwise, though unreduced copies get the half unit too |
| `has_got` in `leaving.py`, and `test_a_launcher_s_temporary_folder_is_new_private_and_removed` | Stricter, and as strict |

## Fixes of detaches, missed puts, copies and the tests' own races

Independent testers (models), who had written none of these changes, read each. Tests that are not named were as strict or stricter.

| Test | Verdict |
| --- | --- |
| `test_a_crash_just_after_a_rank_has_left.py` | Narrower: it waits until the leaving rank's exit is heard, and asserts that the job fails in the other half of the old race. It had only "alone", which hid `cuts51/02`; it has both recoveries now |
| The quick reboot of a Slurm job's first node | Looser: it had lost its bound of five times `lost`. The bound is back |
| `test_one_that_keeps_dying_and_makes_no_read_is_dropped` | The same assertions on a made-up clock, so it no longer shows that real time ends the wait |
| `has_stopped` in `test_missed_records.py` | Unchanged, but its words now match two refusals |
| The first tests of SCRIPR's straight edges | They rounded their corners, which hid `values51/01`. That fix is undone |
| The record check's expectations | Changed by its own tester: the machine that a spare's takeover excuses is the last that it took; a guest is new after an edit; two refusals of edits do not flag (`record6/01`); edited readers, added inputs and ranks that have quit are spared some rules. No breach was planted to try these |
