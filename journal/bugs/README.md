# Bugs

Each note says how a bug showed, its cause, and its fix. [Known issues](../../docs/known-issues.md) lists those that are open.

- [A broker that was killed during the start ended the job](a-broker-killed-during-the-start-ended-the-job.md)
- [A call failed before `lost` had passed, after its shard had moved](a-call-failed-early-after-moves.md)
- [A call went on after a signal's handler had closed its link](a-call-went-on-after-a-handler-had-closed-its-link.md)
- [A checkpoint did not wait out a stall of the disks](a-checkpoint-did-not-wait-out-a-stall.md)
- [Another shard acted on a close after the rank had joined again](a-close-outlived-the-next-join.md)
- [A dead rank's last cursor made its read count](a-cursor-outlived-its-rank.md)
- [A former holder's old disk hid the digests after a power cut](a-former-holder-hid-the-digests.md)
- [A frozen rank passed for dead after a short outage](a-frozen-rank-passed-for-dead-after-a-short-outage.md)
- [A get after a take-back was not synced](a-get-after-a-take-back-was-not-synced.md)
- [A get spun for ever at the limit of open files](a-get-spun-at-the-limit-of-open-files.md)
- [A get that raised had already filled its arrays](a-get-that-raised-had-filled-its-arrays.md)
- [A replay that differs after a power cut is served](a-mismatching-replay-is-served.md)
- [A large piece passed for a silent broker](a-large-piece-passed-for-silence.md)
- [A late coordinator disowned a copy that `down` had counted](a-late-coordinator-disowned-a-copy.md)
- [A first poll, or a put on its way, completed a deadlock](a-poll-or-a-put-on-its-way-completed-a-deadlock.md)
- [A rank that nobody read cost the run its cuts](a-rank-that-nobody-read-cost-the-run-its-cuts.md)
- [A replaced rank that was cut off finished its poll](a-replaced-rank-finished-its-poll.md)
- [The ranks of a guest that was run again began at different steps](a-second-guest-of-several-ranks-was-torn.md)
- [A rank with a short watchdog never followed a failover](a-short-watchdog-never-followed-a-failover.md)
- [A simulated rank waited for detached peers](a-simulated-rank-waited-for-detached-peers.md)
- [A Zarr store took edited areas for its old records](a-store-took-edited-areas-for-its-old-records.md)
- [A test stopped the run before its archiver had joined](a-test-stopped-the-run-before-its-archiver-had-joined.md)
- [A wait that failed counted as the rank's own stall](a-wait-that-failed-counted-as-a-stall.md)
- [A watchdog's `Timeout` ended a put in flight](a-watchdogs-timeout-ended-a-put-in-flight.md)
- [A withdrawn checkpoint, or a call of `coverage`, completed a deadlock](a-withdrawn-checkpoint-or-coverage-completed-a-deadlock.md)
- [`DataLost` advised a restart that could not help](advice-for-a-shard-with-no-disk.md)
- [An interrupt passed for a malformed message](an-interrupt-passed-for-a-malformed-message.md)
- [Under `run.end`, the archiver left out its last day in silence](archive-last-day-under-run-end.md)
- [An archiver whose ranks shared no folder waited for ever](archiver-without-a-shared-folder.md)
- [A rewind kept half of the put ahead of its cut, or lacked it](between-put-ahead-of-a-cut.md)
- [Restarts of a reader between puts](between-restarts-under-harsh-faults.md)
- [A half-made read gets both weights if no shard has a plan](changeover-04-no-stored-plan.md)
- [A map that is now refused cannot be mended without a shared folder](changeover-08-refused-map-without-a-shared-folder.md)
- [A merge's parts change over at different reads](changeover-09-parts-of-a-merge.md)
- [`to_xarray()` replaced the field `snow_fraction`](clients-01-fraction-replaces-a-field.md)
- [A field that went through `to_xarray()` and back was transposed](clients-02-round-trip-transposes.md)
- [A second `close` returned, and the last put was lost](clients-03-a-second-close-hides-a-lost-put.md)
- [Signals broke a put, or killed the model](clients-04-signals-in-system-calls.md)
- [The domain named "" lent its grid to a named one](clients-05-main-grid-lent.md)
- [Reads from an `initial` file had no order](clients-07-initial-reads-keep-no-order.md)
- [An xarray field was put right by one rank, and transposed by another](clients-08-square-tile-transposed.md)
- [A section of a pointer to a component was put from the wrong place](clients-09-section-of-a-pointer.md)
- [Lazy and nested arrays lost their masks](clients-10-lazy-array-loses-its-mask.md)
- [A scalar with `valid` could not be put from Fortran or C](clients-11-valid-scalar.md)
- [A C or Fortran rank that had forked passed for alive after its crash](clients-12-fork-hides-a-crash.md)
- [A `time` that had varied, and then stayed behind, was never refused](clients-13-time-that-stops.md)
- [The model's rounding mode changed second-order, vector and merged values](clients-14-rounding-mode.md)
- [A field whose `y` ran north to south passed after a bare field](clients-15-second-field-upside-down.md)
- [Fortran threads garbled one another's names](clients-16-threads-garble-names.md)
- [A signal handler's error was taken for Gridlink's own, or the network's](clients-17-a-handlers-error-passes-for-ours.md)
- [A commit's record overwrote the next piece](clients-19-a-record-past-its-slot.md)
- [Making a second grid in one variable freed the first domain's grid](clients-20-grid-variable-used-twice.md)
- [Reading a grid file set `HDF5_PLUGIN_PATH` in the model's environment](clients-21-plugin-path-in-environment.md)
- [Ice categories were taken for rows](clients-22-categories-taken-for-rows.md)
- [Zeros over land passed in a later file](clients1-01-zeros-in-later-file.md)
- [Means of 30 days were moved onto months](clients1-02-thirty-day-means.md)
- [`--stamped` was ignored for records with bounds](clients1-03-stamped-ignored-with-bounds.md)
- [A file on other depths was accepted](clients1-04-other-levels.md)
- [Forcing was two days off in a run from year 1](clients1-05-two-days-off.md)
- [A yearly cycle mixed calendars](clients1-06-cycle-mixes-calendars.md)
- [A replay crashed if the model left by sys.exit(0)](clients1-07-replay-crashes-on-exit-0.md)
- [The budget of a maximum reported a loss](clients1-08-budget-of-an-extreme.md)
- [A replay's budget counted the cells that hold a fill number](clients1-09-replay-budget-counts-fills.md)
- [In a replay has_sources was always true](clients1-10-replay-has-sources.md)
- [A replay accepted another grid, if each rank knew only its own cells](clients1-11-replay-accepts-another-grid.md)
- [A replay went by the run file of before an edit](clients1-12-replay-keeps-an-old-run-file.md)
- [A get filled arrays that shared memory](clients1-13-out-arrays-share-memory.md)
- [A guest left out one of two outputs with like names](clients1-14-guest-drops-an-output.md)
- [A stand-in fails on an input that it throws away (open)](clients1-15-discarded-input-is-planned.md)
- [A merge averaged opposite fluxes](clients1-16-opposite-fluxes-merged.md)
- [Archived vectors came back unturned](clients1-17-archived-vectors-unturned.md)
- [Labels in the run file alone were not used](clients1-19-labels-only-in-run-file.md)
- [A replaced file gave other days](clients1-20-replaced-file.md)
- [`kg m-2 3hr-1` was nine times too large](clients1-22-three-hourly-rate.md)
- [A Fortran rank with no cells was refused, or given the whole grid](clients1-23-fortran-rank-without-cells.md)
- [An eastward vector made an unnamed one eastward](clients1-24-unnamed-vector.md)
- [Monthly means crashed a run that starts in year 1](clients1-25-month-before-year-1.md)
- [A mask for each of 80,000 levels made brokers pass for dead](clients1-26-a-mask-for-each-level.md)
- [A change to a fraction showed in the next one](clients13-02-a-fraction-was-shared.md)
- [A rank over land that stopped reading ended a replay early](clients13-06-a-land-rank-ended-a-replay.md)
- [A read from an `initial` file ignores `fill`](clients13-07-initial-ignores-fill.md)
- [Vectors of an `initial` file were turned twice](clients13-08-initial-vectors-turned-twice.md)
- [Four bugs of forcing files](clients13-forcing.md)
- [A rank killed late in a recorded, C or Fortran get never received that read](clients3-01-03-work-after-the-read.md)
- [Cells filled by "nearest" got another day's values](clients3-02-filled-cells-taken-for-land.md)
- [Days were lost when the archiver changed its folder, and the job exited with 0](clients3-02-new-folder-loses-days.md)
- [A recording with halos could not be replayed](clients6-01-halos-refuse-a-replay.md)
- [A replay's budget counted repeated cells twice](clients6-02-replay-counts-repeats-twice.md)
- [A forcing or initial file on a square grid was transposed](clients6-03-square-file-transposed.md)
- [A replay's budget of an extreme was too small](clients6-04-replayed-budget-of-an-extreme.md)
- [`to_xarray` called turned vectors eastward](clients6-05-turned-vectors-called-eastward.md)
- [A climatology without bounds was half a month late](clients6-06-climatology-without-bounds-is-late.md)
- [Two time levels through `out` were refused](clients6-07-two-time-levels-through-out.md)
- [A refused get of Fortran or C used up its read](clients6-08-refused-get-uses-up-the-read.md)
- [A rank's own halo overruled its cell](clients6-09-own-halo-overrules-the-owner.md)
- [An image's height was taken for levels](clients6-10-height-is-taken-for-levels.md)
- [A file on one level was put at another height](clients6-11-one-level-at-another-height.md)
- [An xarray put was unpacked a second time](clients9-01-unpacked-twice.md)
- [A decimal comma made different units equal](clients9-02-decimal-comma.md)
- [An xarray field passed upside down on two ranks](clients9-03-upside-down-on-two-ranks.md)
- [An xarray put on other levels was taken](clients9-04-xarray-at-other-depths.md)
- [One column over the date line stood for the rest of the circle](clients9-05-one-column-over-the-date-line.md)
- [A Fortran get wrote a fraction over another field](clients9-06-fraction-overwrites-a-field.md)
- [A cell that is in halos only is read as missing](clients9-07-unowned-halo-cells.md)
- [`nearest` is missing above valid cells](clients9-08-nearest-source-is-invalid.md)
- [Two sound xarray puts were refused](clients9-09-sound-xarray-puts-refused.md)
- [A grid in single precision did not copy onto itself](clients9-12-slivers-in-single-precision.md)
- [A copy of a run refused the archive that was copied with it](combinations-copy-refuses-its-own-archive.md)
- [An edit made an archiver of several ranks lose half-written days](connectors-01-edit-loses-half-written-days.md)
- [A rewind took away the files of an input whose name extends another's](connectors-02-rewind-takes-another-inputs-files.md)
- [A stand-in with checkpoints crashed once an input ended](connectors-03-stand-in-crashes-at-an-end.md)
- [A second guest on another grid ended the first](connectors-04-a-second-guest-ends-the-first.md)
- [A replay left out a field if one cell's cover was NaN](connectors-05-nan-cover-drops-a-field.md)
- [A get that could not be recorded had used up its read](connectors-06-get-that-is-not-recorded.md)
- [A model that closed as it crashed lost its archiver](connectors-07-archiver-quit-during-a-restart.md)
- [After a power cut, the archiver missed the whole next job](connectors-08-close-outlived-a-power-cut.md)
- [Files that sufficed were refused](connectors-11-files-that-suffice.md)
- [New archiver ranks lost the days that a rank over land lacked](connectors-12-land-rank-left-behind.md)
- [An edit dropped the read that an archiver rank was writing](connectors-13-edit-drops-the-last-read.md)
- [An edit did not know an archiver that had no `command`](connectors-14-archiver-started-by-hand.md)
- [One archive file had cells from before and after an edit of `areas`](connectors-15-two-weightings-in-a-file.md)
- [A guest archiver's rank over land began at time 0](connectors-16-guest-land-rank-begins-at-0.md)
- [With both holders silent, no rank was said to lack a copy](connectors-17-no-copy-counts-as-two.md)
- [After an edit of normalize, a replay's earlier budgets were wrong](connectors-18-budgets-after-normalize-edit.md)
- [The viewer's mean counted filled cells, but not their area](connectors-19-viewer-mean-above-the-maximum.md)
- [The archiver crashed if its disk was full as it started](connectors-22-full-disk-at-the-start.md)
- [A recording mixed two runs that had the same token file](connectors-23-recording-mixes-two-runs.md)
- [An archiver rank over land ran ahead, and a rewind then lost the month](connectors-25-land-rank-runs-ahead.md)
- [A seed that missed a copy's first job counted as a stranger](copies2-01-seed-that-missed-a-copy.md)
- [A wrapped `ReplayMismatch` no longer rewound the run](copies2-02-wrapped-mismatch.md)
- [A second crash ended the run, for a close that was void](copies2-03-void-close.md)
- [An old disk beside an unreadable log passed for the whole shard](copies2-04-old-disk-beside-an-unreadable-one.md)
- [One unreadable log stopped a synced run after a power cut](copies2-04-unreadable-log-stops-a-synced-run.md)
- [One unreadable log made `rewind`, `branch` and every edit fail](copies2-05-unreadable-log-blocks-the-tools.md)
- [One seed on the original's folder destroyed a copy that had yet to start](copies2-06-original-overwrites-an-unstarted-copy.md)
- [A broker's crash as a `--share` run ended failed its machine's command](copies2-07-broker-crash-at-the-end.md)
- [An unanswered `down` erased the note that the last job was saved](copies2-down-forgets-a-saved-job.md)
- [A guest missed steps that were put after it had attached](core1-01-guest-misses-its-first-steps.md)
- [A merge's parts never took up their common first read](core1-02-a-merge-has-no-common-first-read.md)
- [A consumer that came back deadlocked its producer](core1-05-a-returning-consumer-is-overdue.md)
- [An interrupted get with a timeout kept the link's lock](core1-10-an-interrupt-keeps-the-lock.md)
- [Any edit drops the cuts that an unread rank lacks](core10-01-edit-drops-cuts-of-an-unread-rank.md)
- [A disk that stalled as the run finished failed its machine's command](core10-05-stuck-disk-fails-a-finished-share.md)
- [An edit set back an output that nobody read](core13-01-edit-sets-back-an-unread-output.md)
- [A handler's get made the broker forget a held put](core13-02-a-handlers-get-displaced-a-held-put.md)
- [A replaced machine's late join displaced the spare's rank](core13-03-a-replaced-machines-late-join.md)
- [A detached archiver barred the removal of a field](core13-04-detached-archiver-bars-an-edit.md)
- [A handler's put finished the greeting that a get was reading](core14-06-a-handler-finished-a-greeting.md)
- [After a broken close, gets worked and steps were dropped](core2-01-gets-after-a-broken-close.md)
- [The `initial` reads lost their place in a replay, and after a close](core2-02-03-initial-reads.md)
- [A get that waited for a sync starved on a full or slow disk](core2-04-08-gets-that-wait-for-a-sync.md)
- [A reader that closed as it crashed lost its steps, and `run` exited with 0](core2-06-slow-death-of-a-reader.md)
- [A handler's `TimeoutError` with an errno was swallowed](core2-07-watchdog-with-an-errno.md)
- [A guest with a late rank was dropped when its other rank was away for a moment](core2-09-guest-with-a-late-rank.md)
- [Asking `next_time` spoiled a merge's replay](core2-10-next-time-of-a-merge.md)
- [After a power cut, only one holder's digests were read](core3-01-digests-of-the-other-holder.md)
- [A get that never returned came to count as made](core3-02-unreturned-get-is-forgotten.md)
- [A consumer that came back caused a false deadlock, or lost its steps](core3-04-a-consumer-that-returns.md)
- [After a crash, the reads of an initial file were offered again](core3-07-initial-reads-after-a-crash.md)
- [After a power cut, an input that is not read holds nobody](core3-09-unread-input-after-a-power-cut.md)
- [Three slips of the confirmed and split get](core4-01-what-the-split-get-broke.md)
- [The reads of an initial file were repeated after an edit, and by a replaced life](core4-04-initial-reads-outside-the-rules.md)
- [A backup was told from two bad disks by a guess](core5-02-backup-told-by-a-guess.md)
- [A put that waited for the disks completed a false deadlock](core6-12-deadlock-at-the-digest-gate.md)
- [A get into a view sets no mask, if the array had none](core8-04-view-of-an-unmasked-array.md)
- [A file server that hung froze every broker](core9-04-hung-file-server-freezes-the-brokers.md)
- [A second power cut forgot a lost step's first version](core9-05-second-power-cut-forgets-the-first-version.md)
- [Asking where one input goes on let a put past another's `max_behind`](credit-for-a-question.md)
- [Credit from a consumer's close outlived its return](credit-outlived-a-close.md)
- [`Grid.lon` showed a damaged copy of a large grid](damaged-copy-of-a-grid.md)
- [An old disk beside a log with one rotten step passed for the whole shard](disks3-01-old-disk-beside-a-rotten-step.md)
- [A given-up broker that woke made its machine end healthy ranks](disks3-02-given-up-broker-fails-the-run.md)
- [The orphan of a task that finished outlived the run](disks3-03-orphan-of-a-finished-task.md)
- [A paused coordinator lost its name at once](disks3-04-paused-coordinator-loses-its-name.md)
- [The mark of an undone job condemned two sound disks](disks3-05-mark-of-an-undone-job.md)
- [A finished archive that had become read-only stopped the archiver](disks7-01-finished-archive-is-written-to.md)
- [A new archive got cells of an abandoned history](disks7-02-abandoned-cells-in-a-new-folder.md)
- [A long stall of every disk failed a put that is kept in memory](disks7-03-stall-of-every-disk.md)
- [An edit forgot that a replay could not be compared](disks7-04-edit-forgets-an-untraced-cut.md)
- [The refusal of a replay was forgotten by an edit, and repeated for each shard](disks7-04-untold-loss-of-digests.md)
- [A spare that came second exited with 1](disks7-05-spare-lost-its-name.md)
- [A new archive was owed days that the old one had](disks7-07-finished-days-are-owed.md)
- [An interrupt hid the error of a put that had not waited](disks9-01-interrupt-hides-an-earlier-put-s-error.md)
- [A branch's archiver raised `DataLost` for a read that it was never owed](disks9-02-new-archive-owed-an-old-read.md)
- [A machine that had heard of the end stayed for as long as a seed was frozen](disks9-03-machine-stays-beside-a-frozen-seed.md)
- [The report of etcd's crash never gave its reason](disks9-04-etcd-s-reason-was-hidden.md)
- [An archiver lost days if a model's ranks ended their job far apart](disks9-05-archiver-closes-at-an-uneven-end.md)
- [After a power cut inside a move, the emptied holder was asked for the digests](disks9-06-rollback-asks-the-emptied-holder.md)
- [`down` gave up on a shard that had just moved to a stuck disk](down-on-a-stuck-disk.md)
- [`drain` waited ten minutes for a run that had stopped](drain-waited-for-a-stopped-run.md)
- [A Slurm job that was cancelled at its start was not stopped](edits10-01-a-job-cancelled-at-its-start-was-not-stopped.md)
- [An early requeue dropped `--redecompose`](edits10-02-requeue-drops-redecompose.md)
- [After an upgrade, a producer with a read-only run folder could not join](edits10-03-read-only-folder-after-an-upgrade.md)
- [A chain keeps the weights of 0.4.0 in every job](edits10-04-chain-keeps-old-weights.md)
- [A gain, or an edit of `units`, breaks an exact replay](edits10-05-gain-breaks-a-replay.md)
- [An edit that added strays and a total ended in a traceback](edits14-01-strays-with-a-new-total.md)
- [An edit after a power cut under 0.4.0 gave reads a second value](edits14-02-edit-after-a-power-cut-of-0-4-0.md)
- [A detached consumer barred its producer's gain of `vectors`](edits14-03-detached-consumer-bars-a-gain.md)
- [A recorded model repeated a read on other cells](edits2-01-recorded-read-repeated.md)
- [An archiver with checkpoints refused its own archive](edits2-02-own-archive-refused.md)
- [A model that took over from an archiver got the old units](edits2-03-model-after-an-archiver.md)
- [A rank over land left the last days of a job half written](edits2-04-07-land-rank-stays-behind.md)
- [An edit after a job of 0.4.0 failed the archiver](edits2-05-drafts-without-a-header.md)
- [An archiver that was put back failed on its old drafts](edits2-06-returning-archiver.md)
- [A new input with `initial` began at the run's beginning](edits7-01-new-input-with-initial.md)
- [Removing an input's `vectors` changed reads that had been made](edits7-02-removed-vectors.md)
- [A model that puts at the end of its step was to restart past an unread read](edits7-03-gained-checkpoints-past-a-read.md)
- [An idle spare exited with 1 from a run that had finished](edits7-04-spare-asked-a-frozen-seed.md)
- [A consumer that gained checkpoints skipped the rest of its initial reads](edits7-05-gained-checkpoints-skip-initial-reads.md)
- [Gaining or losing checkpoints changed what an earlier rewind kept](edits7-06-checkpoints-change-a-pending-rewind.md)
- [Slips of the last fixes to edits and wider masks](edits8-slips-of-the-last-fixes-to-edits.md)
- [A caught error voids `detach_on_close`](endings16-02-caught-error-voids-a-detach.md)
- [A finished component fails a job that has recovered](endings16-03-finished-component-fails-a-recovered-job.md)
- [A crash after a detaching close loses the replay](endings16-05-crash-after-a-detaching-close.md)
- [A detach lets a model drop the last cut](endings16-06-detach-lets-a-model-drop-the-cut.md)
- [After an edit of `strays`, reads lacked whole producer ranks](experiments-01-edit-needs-released-cells.md)
- [A backup of a live run was accepted over later steps](experiments-02-live-backup.md)
- [A rewound copy of a run refused its own archive](experiments-05-rewound-copy-refuses-its-archive.md)
- [A restored backup went on into the archive or recording of its abandoned future](experiments-06-restored-backup-mixes-histories.md)
- [`rewind` ignored the checkpoints of a detached model](experiments-07-detached-model-and-cuts.md)
- [A consumer that gained checkpoints read blank frames](experiments-08-new-checkpoints-blank-frames.md)
- [A rewind after an edit gave a mean without some puts](experiments-10-rewind-into-a-graft.md)
- [An edit threw the whole run away](experiments-11-edit-rewinds-the-run.md)
- [A run of 0.3.0 was rewound to t=0](experiments-12-unknown-cut-is-the-beginning.md)
- [Another run's carryover was served](experiments-13-foreign-carryover.md)
- [`check --dir` passed an edit that the job refused](experiments-14-check-passes-a-refused-edit.md)
- [Adding `v` spoiled `u` in frames from before the edit](experiments-15-new-half-of-a-vector.md)
- [A merge could be edited into a plain input](experiments-16-merge-becomes-plain.md)
- [A new budget over a fraction counted part of a window](experiments-17-budget-of-half-a-window.md)
- [`rewind` accepted a cut whose lagged steps were not kept](experiments-20-cut-that-is-not-kept.md)
- [After an edit, saved steps wait for their producer to join](experiments-21-steps-wait-for-their-producer.md)
- [New seeds began a new run beside the old one's holders](failures-07-new-run-beside-the-old.md)
- [A spare does not replace a machine that is dead from the start](faults-09-node-dead-from-the-start.md)
- [A component that had finished was started again on a lost node](finished-component-on-a-lost-node.md)
- [A machine whose broker was given up raced the end of the run](given-up-machine-raced-the-end-of-the-run.md)
- [An interrupt could be swallowed, or replaced by another error](interrupts-that-were-swallowed-or-replaced.md)
- [A close dropped unread steps, though no put followed it](known-01-a-close-drops-steps-with-no-put.md)
- [`recover` took complete checkpoints back](known-02-recover-loses-checkpoints.md)
- [Two seeds with old disks took a checkpoint back](known-05-two-old-seeds.md)
- [Rot in a log's last record passed for a torn write](known-07-rot-in-the-last-record.md)
- [Status showed two copies of a step that had one](known-08-unseen-rot.md)
- [After a power cut, two consumers read two versions of a step](known-12-two-versions-after-a-power-cut.md)
- [One input's frames were replayed as another's](known-15-frames-of-another-input.md)
- [A copy on another file system kept its original's identity](known-17-copy-keeps-the-identity.md)
- [Missing files passed for a new frequency](known-21-missing-files-bridged.md)
- [A finished `drain` struck again](known-29-late-drain.md)
- [A namesake displaced a paused broker, which then exited with 0](known-30-a-namesake-displaces-a-paused-broker.md)
- [PeerLost came before timeouts.lost](known-32-peer-lost-comes-early.md)
- [Running brokers ignored the coordinator after `recover`](known-33-terms-go-back.md)
- [A slow guest filled the disks](known-35-guest-fills-the-disks.md)
- [A full disk gave a joining model `ConfigError`](known-39-full-disk-refuses-a-component.md)
- [The token went to whatever listened at a dead broker's port](known-46-the-token-goes-to-a-stranger.md)
- [A starved broker was now and then never named](known-59-a-starved-broker-is-acquitted.md)
- [An archiver's rank over land reported a day as lost](land-rank-reports-a-false-loss.md)
- [The last day of 0.4.0's rank over land had no totals](last11-03-a-land-rank-s-last-day-had-no-totals.md)
- [A half-removed draft passed for a lost day](last12-draft-half-removed.md)
- [A handler's call inside an attachment swapped steps](last15-a-handlers-call-inside-an-attachment.md)
- [A handler's put was forgotten while an earlier one was acknowledged](last16-a-handlers-call-while-a-put-is-acknowledged.md)
- [An edit stranded a run that had gone on with its plan of 0.4.0](last3-01-edit-strands-an-old-plan.md)
- [A climatology whose February moved in a leap year was refused](last3-02-february-of-a-leap-year.md)
- [An archiver's new command let an edit drop a field that it had yet to write](last3-03-new-command-drops-a-field.md)
- [Two spares replaced both holders of a shard](launch-01-two-spares.md)
- [A restart gave a component's readers `EndOfStream`](launch-02-restart-ended-the-stream.md)
- [`down` succeeded with a shard on one disk](launch-03-down-counted-unseen-copies.md)
- [Every `--share` command exited with 0, though a rank never finished](launch-04-share-exited-with-0.md)
- [`down` took an old `stopped` file for success](launch-05-down-trusted-an-old-file.md)
- [A lost node with no spare gave 1, not 75](launch-06-lost-node-ended-the-chain.md)
- [A rank under `timeout` got no signal, and outlived `run`](launch-07-timeout-hid-its-rank.md)
- [Two runs with one token and one etcd became one run](launch-08-two-runs-in-one-etcd.md)
- [Under Slurm, an orderly stop killed the ranks at once](launch-09-slurm-ranks-got-no-sigterm.md)
- [One seed on a copy's folder destroyed the original's records](launch-10-seed-on-a-copy.md)
- [A component that died with its node counted as finished](launch-11-lost-node-passed-for-finished.md)
- [A refused machine's ranks displaced the spare's](launch-12-refused-machine-displaced-ranks.md)
- [A broker left from the last run joined the next](launch-13-leftover-broker.md)
- [After a brief outage, a node's real loss went unnoticed](launch-14-brief-outage-hid-a-lost-node.md)
- [`up` hung with its standard input closed](launch-15-closed-standard-input.md)
- [`check` ignored `GRIDLINK_RUN`](launch-check-ignored-gridlink-run.md)
- [Two steps that started at once could crash a node's slurmd](launch-steps-that-start-at-once.md)
- [A consumer lost its reads while it was restarted](leads-01-restarted-consumer-lost-its-reads.md)
- [An archiver with checkpoints and a rank over land hung every later job](leads-02-archiver-over-land-hangs.md)
- [`run` reported success after a `down` from outside](leads-03-success-after-an-outside-down.md)
- [A power cut took a recording's frames](leads-04-power-cut-empties-a-recording.md)
- [A negated PyTorch view was put with the opposite sign](leads-05-negated-tensor.md)
- [Machines with different map files were let in](leads-06-different-maps.md)
- [A shard kept returning to its ranks' full disk](leads-07-shard-returns-to-a-full-disk.md)
- [`close` in a signal handler ran in the middle of a call](leads-08-close-in-a-handler.md)
- [A moment without memory spoiled a time mean](leads-11-fold-short-of-memory.md)
- [Another user could block `up` and `down`](leads-12-readable-locks.md)
- [A machine that kept fewer cuts was let in](leads-13-fewer-cuts.md)
- [Status froze the model time of a component that only reads](leads-14-readers-model-time.md)
- [`drain` ended a seed whose vote was needed](leads-15-drain-takes-the-quorum.md)
- [A consumer that had closed before a kill lost its reads in the next job](leads-16-closed-consumer-after-a-kill.md)
- [An open mean was wrong after its lag became, or ceased to be, one period](level-01-mean-across-an-edit-of-its-lag.md)
- [Three kinds of archive did not follow `--remask`](level-02-archives-under-a-new-coast.md)
- [A longer mean that began with no saved put could not be read](level-03-longer-mean-with-nothing-saved.md)
- [After a shorter lag, a mean's window named a put that it lacked](level-04-window-past-its-saved-total.md)
- [An archived mean lacked the cells that dried during it](level-05-archive-lacks-dried-cells.md)
- [A saved mean was too small in partly valid cells, once its window had one put](level-06-mean-scaled-to-one-put.md)
- [A consumer without checkpoints silently missed puts when its mean lengthened](level-07-puts-skipped-without-checkpoints.md)
- [Two threads could read one rank's socket](lines-01-two-readers-of-one-socket.md)
- [`conserve = "add"` dropped an integral that no cell could take](methods-01-add-drops-an-integral.md)
- [A remask was refused to ranks that give their own corners and have halos](methods-02-remask-refused-to-halos.md)
- [A producer's failed plan of a budget stood until the next epoch](methods-03-failed-budget-plan-stood.md)
- [Near took a rank that it had dropped for dead](near-took-a-rank-that-it-dropped-for-dead.md)
- [A get refused views that 0.4.0 filled rightly](numbers-01-whole-views-were-refused.md)
- [`KELVIN` was refused in a Turkish locale](numbers-02-units-in-a-turkish-locale.md)
- [A get into a memmap changed the array that its mask was made from](numbers-03-a-lent-mask-on-mapped-values.md)
- [A rank whose halo differs from its owner's cells was refused after an edit](numbers-04-halos-refused-after-an-edit.md)
- [oasis/01: a model fails after `MPI_Finalize`, and the restart files are new](oasis-01-failure-after-finalize.md)
- [One passing error ended a rank's progress thread](one-error-ended-the-progress-thread.md)
- [Open bugs that have no file of their own](open.md)
- [A checkpoint that later calls overtook](overtaken-checkpoint.md)
- [The archiver added cm/s to m/s as it turned a vector](parts10-09-components-of-unlike-units.md)
- [Slips of the last fixes to archives and wider masks](parts10-slips-of-the-fixes-to-archives.md)
- [After a restored backup and other ranks, a replay gave abandoned frames](parts3-01-replay-mixes-histories.md)
- [After a restored backup, drafts were finished with another history's values](parts3-02-drafts-of-another-history.md)
- [A branch, a copy or a rewound run with its own `--out` failed with `DataLost`](parts3-03-branch-with-its-own-folder-fails.md)
- [One moving missing cell made a stand-in mask no land](parts3-04-stand-in-drops-the-land-mask.md)
- [A second archiver wrote into the first one's default folder](parts3-05-second-archiver-spoils-the-default-folder.md)
- [Days were lost if a land rank gained sources in the job that had another `--out`](parts3-06-land-rank-gains-sources-in-a-new-folder.md)
- [Renaming its only reader's input let a stand-in drop values under the mask](parts3-07-renamed-input-lifts-the-mask-refusal.md)
- [A replay's `has_sources` was false after an edit of `fill` with other ranks](parts3-08-replay-keeps-an-old-sourceless-mark.md)
- [A later job waited for a stand-in that had ended without joining](parts8-01-finished-stand-in-blocks-the-next-job.md)
- [A wider mask changed reads, dropped others, and spoilt a recording](parts8-02-what-a-wider-mask-disturbs.md)
- [The archiver took a file that was moved away for one that was never written](parts9-01-files-moved-away.md)
- [Months and days mixed two meanings of a field, or lost fields that had not changed](parts9-02-one-meaning-for-all-fields.md)
- [A rewind to a new cut lost the month's mean](parts9-04-no-totals-at-a-new-cut.md)
- [Without a start, tidying away the oldest file shifted the forcing](parts9-05-forcing-shifts-between-jobs.md)
- [A replay called turned components eastward](parts9-10-replay-renames-components.md)
- [A copy's guest was refused the archive that was copied with it](parts9-11-guest-of-a-copy.md)
- [A poll never got a large frame](paths-01-poll-never-gets-a-large-frame.md)
- [A regrid worker with no sources hung the run](paths-02-regrid-worker-without-sources.md)
- [Each interrupt of a held put left a segment in the broker](paths-03-interrupted-put-leaks-a-segment.md)
- [A rank of the old job sent a step that a rewind had forgotten](paths-04-a-packet-of-an-abandoned-history.md)
- [`PeerLost` could come up to a second before `lost`](peer-lost-a-second-early.md)
- [`down` deleted the only copy of carried steps](power-01-carryover-dropped-too-soon.md)
- [`down` succeeded while a seed had erased its records](power-02-down-while-a-seed-rejoined.md)
- [A second lost disk, beside a learner, left no coordinator](power-03-second-loss-beside-a-learner.md)
- [Property tests drew other examples in each run](property-tests-drew-other-examples-in-each-run.md)
- [A guest that died inside `attach` held the producers for `stalled`](record-02-a-guest-dies-as-it-attaches.md)
- [A poll was held by a rank that it did not need](record-03-poll-held-by-unrelated-rank.md)
- [A poll never learnt that its producer was dead](record-04-poll-never-learns-of-a-death.md)
- [A live guest was dropped](record-05-a-live-guest-is-dropped.md)
- [A get returned another input's values](record-06-another-inputs-board.md)
- [A rank that polled never reconnected](record-07-poll-never-reconnects.md)
- [A get that timed out had filled its `out` array](record-08-out-is-written-by-a-failed-get.md)
- [A replaced rank still got a step](record-09-a-replaced-rank-reads-on.md)
- [A read that had been made was forgotten](record-12-a-noted-read-is-forgotten.md)
- [A wait was judged by ages from earlier epochs](record-13-ages-from-earlier-epochs.md)
- [A rank that was killed inside a get never got that step](record-14-killed-inside-a-get.md)
- [A synced run forgot reads in a power cut](record-16-a-power-cut-forgets-reads.md)
- [A slow consumer kept its backlog in its own memory](record-17-backlog-in-the-consumer.md)
- [A wait for a closed rank had no end](record-18-a-closed-rank-ends-a-chain-of-waits.md)
- [`next_time` called a saved put unsaved](record-19-next-time-denies-a-saved-put.md)
- [A recording's label showed every component's env](recording-label-holds-env.md)
- [After `recover`, a join was never answered](recover-gives-a-life-twice.md)
- [After `recover`, a rank joined another shard](recovered-rank-in-another-shard.md)
- [A climatology from CDO arrived half a year out of season](reports-01-climatology-out-of-season.md)
- [A mean daily cycle arrived twelve hours off](reports-02-mean-day-off.md)
- [`--stamped` moved snapshots](reports-03-stamped-moves-snapshots.md)
- [A repeated year had no daily cycle on 29 February](reports-04-leap-day-without-sun.md)
- [`kg/m2s` to `kg/m2day` was upside down](reports-05-period-after-slash.md)
- [`ppmv` passed for `mg/kg`](reports-06-ppmv-as-mass.md)
- [With run.begin, an initial file with a record for each read was refused](reports-07-initial-records-with-run-begin.md)
- [A component of a derived type was read and written as the whole element](reports-08-component-of-a-type.md)
- [Round-off gave the rest of a merge a share of the open sea](reports-09-rest-gets-round-off.md)
- [The archive of a merge had 29-hour days](reports-10-merged-days-of-29-hours.md)
- [TempestRemap's bilinear maps were taken to conserve](reports-11-bilinear-map-for-rivers.md)
- [A second-order map lost its total beside invalid sources](reports-12-second-order-map.md)
- [A snapshot took the time of the file's means](reports-13-snapshot-dated-by-means.md)
- [Ice cover with flags for land was held](reports-14-ice-cover-held.md)
- [A clock with no colon was taken for a time zone](reports-15-clock-taken-for-zone.md)
- [A replay's next_time gave a read that the run had passed over](reports-16-replay-begins-at-another-read.md)
- [A new period gave an open mean's saved puts another weight](retiming-01-saved-mean-had-another-weight.md)
- [A rewind let a mask widen under reads that were in the way](rewind-hides-reads-from-a-widening.md)
- [The check of room counted a piece once for each of its readers](room-shared-pieces-counted-twice.md)
- [The couplings did not fit one message](scale-01-couplings-overflow-a-message.md)
- [Set-up of thousands of inputs made brokers pass for dead](scale-02-set-up-passes-for-dead.md)
- [The simulator rotted both holders' disks in a move, and demanded success](simulator-rotted-both-disks-in-a-move.md)
- [Six slips of the fixes to closes, guests and lifelines](six-slips-of-the-fixes-to-closes-guests-and-lifelines.md)
- [Polls that were seconds apart failed twenty times too late](spaced-polls-failed-far-too-late.md)
- [A broker at its limit of open files lost a rank's puts](specs-01-a-segment-that-never-arrived.md)
- [10⁶ was read as 106](specs-02-superscript-power.md)
- [`down` killed brokers that were still writing](specs-03-down-killed-slow-writers.md)
- [On a full disk, `down` stopped nothing](specs-04-full-disk-stopped-nothing.md)
- [The last lines of a log decided whether to restart](specs-05-restart-decided-by-log-text.md)
- [A moment without descriptors left a shard stuck](specs-07-no-descriptors-in-a-failover.md)
- [The viewer's key was written to logs that others can read](specs-08-viewers-key-is-logged.md)
- [Recording crashed a model whose run began late](specs-09-recording-after-a-late-begin.md)
- [A model that printed "°C" made `run` crash](specs-10-degree-sign-ended-the-run.md)
- [In a heterogeneous job, sound nodes passed for lost](specs-11-heterogeneous-job.md)
- [A job that an array's task had submitted asked about the wrong job](specs-12-job-submitted-from-an-array.md)
- [A speed test raised in a broker at its limit of open files](speed-test-at-the-file-limit.md)
- [A slow member of etcd was replaced again and again](starved-learner.md)
- [A run that needed more than its disk was let in](storage-01-run-outgrows-its-disk.md)
- [A closed consumer's reads outgrew the plan](storage-02-closed-consumer-outgrows-the-plan.md)
- [A restart during a sync hid all later steps](storage-03-later-steps-stay-hidden.md)
- [A damaged disk replaced the sound one of a broker that started late](storage-04-late-sound-disk.md)
- [A failover with very many pieces never ended](storage-05-failover-with-many-pieces.md)
- [A full disk kept its copy, and then blocked a failover](storage-06-full-disk-blocks-a-failover.md)
- [Nothing held a producer whose pieces waited to be folded](storage-07-time-mean-falls-behind.md)
- [A damaged copy replaced the disk of a broker that had only crashed](storage-08-crashed-sound-holder.md)
- [A disk that stuck in a read was never noticed](storage-09-stuck-reads.md)
- [A broker that could not start ended a supervised run](storage-10-one-broker-ended-the-run.md)
- [A disk that stuck in a large write outlasted `lost`](storage-11-stuck-in-a-large-write.md)
- [Four seconds of read errors ended a run for good](storage-12-passing-read-errors.md)
- [A gain was taken while only some ranks had made a read](stored-01-gain-within-a-read.md)
- [Without a shared folder, a total that was gained through CDO's map skipped reads](stored-02-total-through-cdo-skips-reads.md)
- [A shard that 0.4.0 never planned takes today's weights alone](stored-03-shard-that-0-4-0-never-planned.md)
- [A chain redecomposed in every job](stored-chain-redecomposes-every-job.md)
- [A run of 0.4.0 could not take the brackets that its error advised](stored-units-brackets-refused.md)
- [Tests killed a process that might be gone](tests-killed-a-process-that-might-be-gone.md)
- [Two tests had to strike before a learner got its vote](tests-that-must-strike-before-a-learner-votes.md)
- [Two tests that raced](tests-that-raced.md)
- [Tiny files stayed after their steps had been read](tiny-spent-files-stayed.md)
- [Gaining `extensive` or `vectors` spoiled a budget's open mean](tools1-01-gained-key-and-a-budget.md)
- [A restored `run.json` gave one field another's values](tools1-02-manifest-from-before-an-edit.md)
- [A refused `up` had already made its edit](tools1-03-refused-start-made-its-edit.md)
- [Between an edit and the joins, saved steps had one copy](tools1-04-one-copy-after-an-edit.md)
- [A machine with an empty folder was refused, with the same run file](tools1-05-new-machine-shut-out.md)
- [A one-way chain of four models kept no cut](tools1-06-chain-keeps-no-cut.md)
- [A run without its `inheritance/` began again at t=0](tools1-07-carryovers-gone.md)
- [A refused edit was accepted as a second edit](tools1-08-second-edit.md)
- [After an edit, a step that only some ranks had put was saved anew](tools1-09-step-of-one-rank-replaced.md)
- [An archiver that was away for a rewind kept the abandoned files](tools1-10-returning-archiver.md)
- [A disk of a job that a restore had undone was served](tools1-11-disk-of-an-undone-job.md)
- [A mean that was open when its fields became a vector mixed puts](tools1-12-vector-gained-in-a-window.md)
- [0.3.0 hung on a run that 0.4.0 had only rewound](tools1-13-rewind-keeps-the-old-format.md)
- [An edit on the same cells passed for other cells](tools13-01-02-edit-passes-for-other-cells.md)
- [A rewind after edits gave half a mean](tools13-03-cut-of-an-earlier-period.md)
- [A budget counted over a fraction that its step never had](tools13-04-budget-over-a-later-field.md)
- [A field that the planner refused could not be taken back](tools13-05-refused-field-stays.md)
- [An added field in % changed the last bits of reads that had been made](tools13-06-percent-field-changes-old-reads.md)
- [A gain that the planner refused could not be taken back](tools13-07-refused-gain-stays.md)
- [A gained vector lost the saved steps of a component that was read alone](tools13-08-gained-vector-loses-a-component.md)
- [Gained vectors gave one field's values under another's name](tools13-09-gained-vectors-mix-up-fields.md)
- [An old field's offset was added after `normalize = "cell"`](tools13-10-old-offset-after-normalize.md)
- [With no supervisor, a close outlived a power cut](tools13-11-a-close-outlived-a-power-cut-under-up.md)
- [An edit forgot what a power cut had taken](tools3-01-edit-forgets-what-a-power-cut-took.md)
- [A second edit gave a model the archiver's quantity](tools4-01-second-edit-after-an-archiver.md)
- [Saved reads were lost when kept weights were replaced](tools4-02-replaced-weights-lose-reads.md)
- [The archiver kept a wrong factor of 0.4.0](tools4-05-wrong-factor-of-saved-steps.md)
- [An edit by 0.4.0 just before the upgrade lost cells](tools4-06-edit-by-0-4-0-before-an-upgrade.md)
- [A gain stranded an input that 0.4.0 had planned](tools4-07-gain-strands-an-excused-input.md)
- [Under Slurm, a drained node passed for a lost one](tools4-08-drained-node-passes-for-lost.md)
- [A drained machine that was switched off held the run for a quarter of an hour](tools4-09-drained-machine-that-goes.md)
- [The mean that is open at a gain of vectors depends on the ranks](tools4-10-gained-vector-depends-on-ranks.md)
- [A branch did not notice a map that was written anew](tools6-01-branch-forgets-the-maps.md)
- [`down` exited with 0 though steps had one copy, or none](tools6-02-down-succeeds-after-a-loss.md)
- [A guest's name could not become a component's](tools6-03-guest-becomes-a-component.md)
- [A spare exited with 0 whatever became of the run](tools6-04-spare-exits-with-0.md)
- [A gain after an edit or a branch read cells that were never kept](tools6-05-gain-after-an-edit-lacks-cells.md)
- [`rewind` exited with 0 although a shard was lost](tools6-06-rewind-over-a-lost-shard.md)
- [A model that gained checkpoints was to restart at a time that it had not reached](tools6-07-gained-checkpoints-between-puts.md)
- [A second edit dropped saved steps that were unread](tools6-08-second-edit-drops-unread-steps.md)
- [A reader that gained an output could not put](tools9-01-first-output-of-a-reader.md)
- [An edit of `method` or `fill` dropped unread reads](tools9-02-edit-of-fields-drops-reads.md)
- [`gridlink run` outlived `down`, and then stopped the next job](tools9-04-run-outlives-down.md)
- [`rewind` named the wrong read of an added input](tools9-05-rewind-misreports-an-added-input.md)
- [A chain that was given `--redecompose` did not survive a requeue](tools9-06-requeued-job-with-redecompose.md)
- [After a power cut, an edit changed reads that had been made](tools9-08-edit-after-a-power-cut-changes-reads.md)
- [The upgrade changed reads that a model had to repeat](tools9-09-upgrade-changes-a-replay.md)
- [Two leads in regridding that were no bugs](two-leads-in-regridding.md)
- [Two places changed a model's own error](two-places-changed-a-models-own-error.md)
- [Two ranks' lines ran together in a test](two-ranks-lines-ran-together-in-a-test.md)
- [Two reads come again after a power cut of a synced run (open)](two-reads-come-again-after-a-power-cut.md)
- [A stand-in could not rejoin with other fields, files or readers](user-01-stand-in-locked-out.md)
- [A stand-in's later jobs dropped values under the first job's mask](user-02-stand-in-drops-values.md)
- [A detached viewer ended the run, and every later job](user-03-detached-viewer-ended-the-run.md)
- [A field could not be removed after a job that ran to `run.end`](user-04-written-field-cannot-go.md)
- [A model that took over from a stand-in was treated as one](user-05-model-after-a-stand-in.md)
- [Ctrl-C during the start did no `down`](user-06-interrupted-start-skipped-down.md)
- [A regional viewer that gained an input ended the job](user-07-viewer-gains-an-input.md)
- [A refused field ended every later job](user-08-mistake-outlives-its-correction.md)
- [An archiver that gained an input on the same cells ended the job](user-09-archiver-gains-an-input.md)
- [One start without `checkpoint_every` lost the run](user-11-lost-checkpoint-line.md)
- [An ICON grid file was refused as rotated](values-01-icon-grid-is-refused.md)
- [With a map, the nearest source depended on the decomposition](values-02-map-with-fill.md)
- [Strays arrived once in every cell of a row on a pole](values-03-strays-at-a-pole.md)
- [A rank with no cells died in its budget](values-04-budget-without-cells.md)
- [A filled cell of a merge had the sum of two equally near parts](values-05-tied-parts-add-up.md)
- [Equal grids did not copy every bit](values-06-equal-grids.md)
- [Second order did not conserve from zonal bands](values-07-second-order-from-bands.md)
- [A CICE history file with no time lost its mask](values-08-cice-history-loses-its-land.md)
- [The measured angle of POP's polar cell was off by 90°](values-09-angle-of-the-polar-cell.md)
- [A map of CDO counted a source's halo twice](values-10-cdo-map-counts-halos-twice.md)
- [One rank of ORCA2 took its part for a reduced grid](values-11-orca2-taken-for-reduced.md)
- [Bilinear gave the pole's value up to the next row](values-12-bilinear-at-a-pole.md)
- [`gridlink weights` reported a false error for a target with a halo](values-13-false-conservation-error.md)
- [A column partly past a full turn lost part of its total](values-14-column-past-a-turn.md)
- [A budget counted cells that were filled from the nearest source](values-15-budget-of-filled-cells.md)
- [A neighbour's halo replaced a rank's own cell](values-16-halo-overrules-owner.md)
- [An edit after the upgrade changed reads that a model had to repeat](values10-01-edit-corrects-a-replay.md)
- [A total grew at a seam in single precision](values10-02-total-grows-at-a-seam.md)
- [A masked cell took a sliver from across the seam](values10-03-masked-cell-at-a-seam.md)
- [The new checks of xarray puts refused sound ones](values10-04-sound-xarray-puts-refused.md)
- [A put on other depths was still taken](values10-05-other-depths-still-taken.md)
- [The viewer was refused its copy of a westward column](values10-06-viewer-refuses-one-column.md)
- [A rounded seam still leaks for totals, model areas and masked polygons](values10-07-seam-still-leaks.md)
- [An `initial` file of currents at rest was refused](values14-01-initial-vectors-at-rest-refused.md)
- [Cyclic columns that were marked as halo were refused](values14-02-cyclic-halo-columns-refused.md)
- [A rank that never read from its producer ended a replay early](values14-03-a-rank-that-never-read-ended-a-replay.md)
- [An edit let a masked halo become its rank's own](values14-04-an-edit-took-an-owners-new-mask.md)
- [Polygons' own rounded seam, and slivers along a coarser polygon's edge](values15-08-polygons-own-seam.md)
- [An upgrade lost the saved steps of a filled map](values2-01-upgrade-loses-saved-steps.md)
- [A held record was refused where a forecast's spacing grows](values2-02-held-record.md)
- [ROMS's dimensions were refused on a square tile](values2-03-roms-names.md)
- [A second-order map spoiled a merge](values2-04-second-order-map-spoils-a-merge.md)
- [A run on a CICE history file could not resume](values2-05-cice-history-grid-cannot-resume.md)
- [A forecast's initial time overruled the time axis](values2-06-reference-time.md)
- [A CDO climatology of snapshots was half a month late](values2-07-climatology-of-snapshots.md)
- [A forecast with a file for each record was refused](values2-08-file-for-each-record.md)
- [POP's `mmol/m^3 cm/s` was refused as ambiguous](values2-09-product-of-quotients.md)
- [A stand-in whose vectors name an angle could not resume](values2-10-stand-in-with-an-angle-cannot-resume.md)
- [An upgrade stranded edges a little past a turn](values2-11-upgrade-strands-edges-past-a-turn.md)
- [A period with a decimal point was not kept with its unit](values2-decimal-period.md)
- [Frozen lakes passed for zeros over land](values2-frozen-lakes.md)
- [Seasons from `cdo yseasmean` were a month late or more](values2-seasons-from-cdo.md)
- [A climatology of two years or two days was half a cycle off](values3-01-climatology-of-two-cycles.md)
- [A held record was refused where the spacing grew to a day](values3-02-record-held-for-a-day.md)
- [A scratch mask was refused](values3-03-scratch-mask.md)
- [A later job put zeros over land](values3-04-next-job-puts-zeros.md)
- [A climatology of one year was half a month late](values3-05-climatology-of-one-year.md)
- [A daily climatology was refused, with advice that failed](values3-08-daily-climatology.md)
- [Seasons of snapshots in a file each were late](values3-09-split-seasons.md)
- [Totals were shared out by CDO's false source areas](values4-02-cdo-source-areas.md)
- [A stand-in's eastward winds were turned](values4-04-eastward-winds-in-expressions.md)
- [A merge of a river's outflow and the sea's inflow was refused](values4-05-outflow-and-inflow.md)
- [`mm.6h-1` was converted 3.6 times too large](values4-dot-before-a-count.md)
- [A maximum through a second-order map had a fraction over 1](values4-fractions-of-extremes.md)
- [Eastward winds were still turned for a wind stress](values5-01-eastward-winds-in-a-stress.md)
- [Snapshots were taken for means](values5-02-snapshots-taken-for-means.md)
- [A dot after a power was read as a decimal point](values5-03-dot-after-a-power.md)
- [A life that was frozen at the end of a get, and replaced, held its producer](values5-04-replaced-at-the-end-of-a-get.md)
- [A total lost what CDO's map did not link](values5-05-cdo-draws-other-edges.md)
- [A stale record was put for days](values5-06-stale-record-for-days.md)
- [Totals changed at an upgrade with no word](values5-10-totals-change-at-an-upgrade.md)
- [A get overwrote the land mask of an array whose values were a masked array](values7-01-get-changes-the-land-mask.md)
- [A run of 0.4.0 with unlike halo copies could not go on](values7-02-run-with-halo-copies-is-refused.md)
- [A first-order map of SCRIP was refused as second order](values7-03-first-order-scrip-map.md)
- [A climatology of weekly snapshots was twelve days late](values7-04-climatology-of-weekly-snapshots.md)
- [A held record of an 8-day product was refused each January](values7-05-held-eight-day-record.md)
- [A rank read ahead of a mask that was about to widen](values7-06-reads-ahead-of-a-wider-mask.md)
- [After a rewind the viewer showed the abandoned history as live](viewer-01-abandoned-snapshots.md)
- [The viewer's numbers ran into their units, and lost their differences](viewer-02-misleading-numbers.md)
- [The viewer logged a new job as losses, and ringed a cell that had recovered](viewer-03-false-losses-and-rings.md)
- [A job waited `timeouts.stalled` for a quorum that it had lost](voter-lost-beside-a-learner.md)
- [A replaced life used an answer that had come between its polls](waits2-01-late-delivery-to-a-replaced-life.md)
- [A poll that was given up made other ranks' gets fail at once](waits2-02-poll-that-was-given-up.md)
- [A get raised `PeerLost` for a producer that was back](waits2-03-stale-verdict.md)
