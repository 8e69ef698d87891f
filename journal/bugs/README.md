# Bugs

Each note says how a bug showed, its cause, and its fix. [Known issues](../../docs/known-issues.md) lists those that are open, and
[open.md](open.md) has a few that have no file of their own.

A note is listed once, under the feature that fits its title best. Many touch several features, so search this folder too.

- [Puts, gets and waits](#puts-gets-and-waits)
- [Arrays, xarray, Fortran and C](#arrays-xarray-fortran-and-c)
- [Grids and regridding](#grids-and-regridding)
- [Units and merges](#units-and-merges)
- [Restarts and repeated reads](#restarts-and-repeated-reads)
- [Checkpoints, rewinds and branches](#checkpoints-rewinds-and-branches)
- [Closing, detaching and guests](#closing-detaching-and-guests)
- [Edits of the run file](#edits-of-the-run-file)
- [Backups and copies](#backups-and-copies)
- [Brokers, disks and networks](#brokers-disks-and-networks)
- [Voters and the coordinator](#voters-and-the-coordinator)
- [Launching and exit statuses](#launching-and-exit-statuses)
- [Slurm](#slurm)
- [The archive](#the-archive)
- [Recording and replay](#recording-and-replay)
- [Forcing and stand-ins](#forcing-and-stand-ins)
- [OASIS models](#oasis-models)
- [The viewer and status](#the-viewer-and-status)
- [Security](#security)
- [What earlier releases stored](#what-earlier-releases-stored)
- [Tests](#tests)

## Puts, gets and waits

- [A call went on after a signal's handler had closed its link](a-call-went-on-after-a-handler-had-closed-its-link.md)
- [A get spun for ever at the limit of open files](a-get-spun-at-the-limit-of-open-files.md)
- [A get that raised had already filled its arrays](a-get-that-raised-had-filled-its-arrays.md)
- [A first poll, or a put on its way, completed a deadlock](a-poll-or-a-put-on-its-way-completed-a-deadlock.md)
- [A replaced rank that was cut off finished its poll](a-replaced-rank-finished-its-poll.md)
- [A rank with a short watchdog never followed a failover](a-short-watchdog-never-followed-a-failover.md)
- [A wait that failed counted as the rank's own stall](a-wait-that-failed-counted-as-a-stall.md)
- [A watchdog's `Timeout` ended a put in flight](a-watchdogs-timeout-ended-a-put-in-flight.md)
- [A withdrawn checkpoint, or a call of `coverage`, completed a deadlock](a-withdrawn-checkpoint-or-coverage-completed-a-deadlock.md)
- [An interrupt passed for a malformed message](an-interrupt-passed-for-a-malformed-message.md)
- [Polls of several inputs missed a dead producer](calls-04-polls-miss-a-dead-producer.md)
- [Polls of a second missed a deadlock](calls-06-polls-miss-a-deadlock.md)
- [An error named another reader's step](calls-09-another-readers-step.md)
- [A polling thread kept the link](calls-11-polling-thread-keeps-the-link.md)
- [A second `close` returned, and the last put was lost](clients-03-a-second-close-hides-a-lost-put.md)
- [Signals broke a put, or killed the model](clients-04-signals-in-system-calls.md)
- [A signal handler's error was taken for Gridlink's own, or the network's](clients-17-a-handlers-error-passes-for-ours.md)
- [A commit's record overwrote the next piece](clients-19-a-record-past-its-slot.md)
- [An interrupted get with a timeout kept the link's lock](core1-10-an-interrupt-keeps-the-lock.md)
- [A handler's get made the broker forget a held put](core13-02-a-handlers-get-displaced-a-held-put.md)
- [A handler's put finished the greeting that a get was reading](core14-06-a-handler-finished-a-greeting.md)
- [A handler's `TimeoutError` with an errno was swallowed](core2-07-watchdog-with-an-errno.md)
- [Three slips of the confirmed and split get](core4-01-what-the-split-get-broke.md)
- [A put that waited for the disks completed a false deadlock](core6-12-deadlock-at-the-digest-gate.md)
- [An interrupt hid the error of a put that had not waited](disks9-01-interrupt-hides-an-earlier-put-s-error.md)
- [Polls ended a healthy run with `Deadlock`](guards21-01-false-deadlock-of-polls.md)
- [A thread with short polls never got a turn](guards21-03-short-polls-get-no-turn.md)
- [An interrupt could be swallowed, or replaced by another error](interrupts-that-were-swallowed-or-replaced.md)
- [PeerLost came before timeouts.lost](known-32-peer-lost-comes-early.md)
- [A handler's call inside an attachment swapped steps](last15-a-handlers-call-inside-an-attachment.md)
- [A handler's put was forgotten while an earlier one was acknowledged](last16-a-handlers-call-while-a-put-is-acknowledged.md)
- [`close` in a signal handler ran in the middle of a call](leads-08-close-in-a-handler.md)
- [Two threads could read one rank's socket](lines-01-two-readers-of-one-socket.md)
- [One passing error ended a rank's progress thread](one-error-ended-the-progress-thread.md)
- [A poll never got a large frame](paths-01-poll-never-gets-a-large-frame.md)
- [Each interrupt of a held put left a segment in the broker](paths-03-interrupted-put-leaks-a-segment.md)
- [`PeerLost` could come up to a second before `lost`](peer-lost-a-second-early.md)
- [A poll was held by a rank that it did not need](record-03-poll-held-by-unrelated-rank.md)
- [A poll never learnt that its producer was dead](record-04-poll-never-learns-of-a-death.md)
- [A get returned another input's values](record-06-another-inputs-board.md)
- [A rank that polled never reconnected](record-07-poll-never-reconnects.md)
- [A get that timed out had filled its `out` array](record-08-out-is-written-by-a-failed-get.md)
- [A wait was judged by ages from earlier epochs](record-13-ages-from-earlier-epochs.md)
- [A slow consumer kept its backlog in its own memory](record-17-backlog-in-the-consumer.md)
- [A wait for a closed rank had no end](record-18-a-closed-rank-ends-a-chain-of-waits.md)
- [Closed links kept their memory](size-01-closed-links-pile-up.md)
- [Polls that were seconds apart failed twenty times too late](spaced-polls-failed-far-too-late.md)
- [Two places changed a model's own error](two-places-changed-a-models-own-error.md)
- [A replaced life used an answer that had come between its polls](waits2-01-late-delivery-to-a-replaced-life.md)
- [A poll that was given up made other ranks' gets fail at once](waits2-02-poll-that-was-given-up.md)
- [A get raised `PeerLost` for a producer that was back](waits2-03-stale-verdict.md)

## Arrays, xarray, Fortran and C

- [A put took a rounded missing-value mark for data](a-rounded-mark-was-put-as-data.md)
- [A distributed tensor was put as uninitialised memory](calls-01-tensor-without-memory.md)
- [A kept frame took the next step's values](calls-03-kept-frame.md)
- [A model in a plug-in could not start](calls-05-model-in-a-plug-in.md)
- [`to_xarray()` replaced the field `snow_fraction`](clients-01-fraction-replaces-a-field.md)
- [A field that went through `to_xarray()` and back was transposed](clients-02-round-trip-transposes.md)
- [The domain named "" lent its grid to a named one](clients-05-main-grid-lent.md)
- [An xarray field was put right by one rank, and transposed by another](clients-08-square-tile-transposed.md)
- [A section of a pointer to a component was put from the wrong place](clients-09-section-of-a-pointer.md)
- [Lazy and nested arrays lost their masks](clients-10-lazy-array-loses-its-mask.md)
- [A scalar with `valid` could not be put from Fortran or C](clients-11-valid-scalar.md)
- [A C or Fortran rank that had forked passed for alive after its crash](clients-12-fork-hides-a-crash.md)
- [A `time` that had varied, and then stayed behind, was never refused](clients-13-time-that-stops.md)
- [The model's rounding mode changed second-order, vector and merged values](clients-14-rounding-mode.md)
- [A field whose `y` ran north to south passed after a bare field](clients-15-second-field-upside-down.md)
- [Fortran threads garbled one another's names](clients-16-threads-garble-names.md)
- [Making a second grid in one variable freed the first domain's grid](clients-20-grid-variable-used-twice.md)
- [A get filled arrays that shared memory](clients1-13-out-arrays-share-memory.md)
- [A Fortran rank with no cells was refused, or given the whole grid](clients1-23-fortran-rank-without-cells.md)
- [A change to a fraction showed in the next one](clients13-02-a-fraction-was-shared.md)
- [`to_xarray` called turned vectors eastward](clients6-05-turned-vectors-called-eastward.md)
- [Two time levels through `out` were refused](clients6-07-two-time-levels-through-out.md)
- [A refused get of Fortran or C used up its read](clients6-08-refused-get-uses-up-the-read.md)
- [An image's height was taken for levels](clients6-10-height-is-taken-for-levels.md)
- [An xarray put was unpacked a second time](clients9-01-unpacked-twice.md)
- [An xarray field passed upside down on two ranks](clients9-03-upside-down-on-two-ranks.md)
- [An xarray put on other levels was taken](clients9-04-xarray-at-other-depths.md)
- [A Fortran get wrote a fraction over another field](clients9-06-fraction-overwrites-a-field.md)
- [Two sound xarray puts were refused](clients9-09-sound-xarray-puts-refused.md)
- [A get into a view sets no mask, if the array had none](core8-04-view-of-an-unmasked-array.md)
- [A negated PyTorch view was put with the opposite sign](leads-05-negated-tensor.md)
- [A range of packed values masked unpacked ones](leads-17-range-left-from-packing.md)
- [A mark in double precision was put as data](leads-18-mark-in-double-precision.md)
- [A fraction was read-only on a rank without cells](methods-07-read-only-fraction.md)
- [A get refused views that 0.4.0 filled rightly](numbers-01-whole-views-were-refused.md)
- [A get into a memmap changed the array that its mask was made from](numbers-03-a-lent-mask-on-mapped-values.md)
- [No get could fill a tensor under numpy before 2.2.5](outside-09-tensor-under-older-numpy.md)
- [A component of a derived type was read and written as the whole element](reports-08-component-of-a-type.md)
- [The new checks of xarray puts refused sound ones](values10-04-sound-xarray-puts-refused.md)
- [A put on other depths was still taken](values10-05-other-depths-still-taken.md)
- [ROMS's dimensions were refused on a square tile](values2-03-roms-names.md)
- [A scratch mask was refused](values3-03-scratch-mask.md)
- [A stale record was put for days](values5-06-stale-record-for-days.md)
- [A get overwrote the land mask of an array whose values were a masked array](values7-01-get-changes-the-land-mask.md)

## Grids and regridding

- [HDF5 looped on a damaged heap of a global attribute](archive31-08-hdf5-looped-after-the-opening.md)
- [Reading a grid file set `HDF5_PLUGIN_PATH` in the model's environment](clients-21-plugin-path-in-environment.md)
- [The budget of a maximum reported a loss](clients1-08-budget-of-an-extreme.md)
- [Cells filled by "nearest" got another day's values](clients3-02-filled-cells-taken-for-land.md)
- [A rank's own halo overruled its cell](clients6-09-own-halo-overrules-the-owner.md)
- [One column over the date line stood for the rest of the circle](clients9-05-one-column-over-the-date-line.md)
- [A cell that is in halos only is read as missing](clients9-07-unowned-halo-cells.md)
- [`nearest` is missing above valid cells](clients9-08-nearest-source-is-invalid.md)
- [A grid in single precision did not copy onto itself](clients9-12-slivers-in-single-precision.md)
- [`Grid.lon` showed a damaged copy of a large grid](damaged-copy-of-a-grid.md)
- [A damaged heap deep in a netCDF-4 file made HDF5 loop for ever](grid-files-a-heap-deep-in-a-file.md)
- [A cell that no rank gives counts as masked](known-66-cell-that-no-rank-gives.md)
- [`conserve = "add"` dropped an integral that no cell could take](methods-01-add-drops-an-integral.md)
- [A total became a flux by the wrong radius](methods-01-radius-of-the-model.md)
- [Some directions turned the long way](methods-02-more-directions.md)
- [A producer's failed plan of a budget stood until the next epoch](methods-03-failed-budget-plan-stood.md)
- [A reduced grid is refused if one rank's rows all line up](methods-03-reduced-grid-in-bands.md)
- [An input with a map, `conserve` and `budget` could not be read](methods-04-conserve-with-a-budget.md)
- [A budget left out the column that a halo repeats](methods-05-budget-beside-a-halo.md)
- [`conserve` deleted what a runoff map had moved](methods-08-conserve-after-a-runoff-map.md)
- [A total was not copied between equal reduced grids](methods-09-total-between-equal-grids.md)
- [A large grid kept its old mask when a link led to another file](outside-15-relinked-mask-ignored.md)
- [Another map of the same size and date was ignored](outside-17-replaced-map-ignored.md)
- [A regrid worker with no sources hung the run](paths-02-regrid-worker-without-sources.md)
- [`patch` flattened a slope at a row on the pole](public-05-patch-at-a-pole.md)
- [Maps and means blended directions](public-13-directions-were-blended.md)
- [TempestRemap's bilinear maps were taken to conserve](reports-11-bilinear-map-for-rivers.md)
- [A second-order map lost its total beside invalid sources](reports-12-second-order-map.md)
- [Two leads in regridding that were no bugs](two-leads-in-regridding.md)
- [An ICON grid file was refused as rotated](values-01-icon-grid-is-refused.md)
- [With a map, the nearest source depended on the decomposition](values-02-map-with-fill.md)
- [Strays arrived once in every cell of a row on a pole](values-03-strays-at-a-pole.md)
- [A rank with no cells died in its budget](values-04-budget-without-cells.md)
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
- [A total grew at a seam in single precision](values10-02-total-grows-at-a-seam.md)
- [A masked cell took a sliver from across the seam](values10-03-masked-cell-at-a-seam.md)
- [A rounded seam still leaks for totals, model areas and masked polygons](values10-07-seam-still-leaks.md)
- [Cyclic columns that were marked as halo were refused](values14-02-cyclic-halo-columns-refused.md)
- [Polygons' own rounded seam, and slivers along a coarser polygon's edge](values15-08-polygons-own-seam.md)
- [A run on a CICE history file could not resume](values2-05-cice-history-grid-cannot-resume.md)
- [`conserve` refused a second-order map](values21-05-conserve-refused-second-order.md)
- [`conserve` refused a map to a much finer grid](values21-06-conserve-refused-a-finer-grid.md)
- [Totals were shared out by CDO's false source areas](values4-02-cdo-source-areas.md)
- [A maximum through a second-order map had a fraction over 1](values4-fractions-of-extremes.md)
- [Small misses of directions](values41-05-small-misses-of-directions.md)
- [A total lost what CDO's map did not link](values5-05-cdo-draws-other-edges.md)
- [A first-order map of SCRIP was refused as second order](values7-03-first-order-scrip-map.md)

## Units and merges

- [A merge summed its map's rows again and again](a-maps-rows-were-summed-again-and-again.md)
- [A merge averaged opposite fluxes](clients1-16-opposite-fluxes-merged.md)
- [`kg m-2 3hr-1` was nine times too large](clients1-22-three-hourly-rate.md)
- [An eastward vector made an unnamed one eastward](clients1-24-unnamed-vector.md)
- [Overlapping panels counted twice in a merge](clients50-03-overlapping-panels-in-a-merge.md)
- [A decimal comma made different units equal](clients9-02-decimal-comma.md)
- [A merge's parts never took up their common first read](core1-02-a-merge-has-no-common-first-read.md)
- [A merge took an interpolation's rows for shares of area](methods-10-interpolation-in-a-merge.md)
- [`KELVIN` was refused in a Turkish locale](numbers-02-units-in-a-turkish-locale.md)
- [`kg/m2s` to `kg/m2day` was upside down](reports-05-period-after-slash.md)
- [`ppmv` passed for `mg/kg`](reports-06-ppmv-as-mass.md)
- [Round-off gave the rest of a merge a share of the open sea](reports-09-rest-gets-round-off.md)
- [10⁶ was read as 106](specs-02-superscript-power.md)
- [A filled cell of a merge had the sum of two equally near parts](values-05-tied-parts-add-up.md)
- [A second-order map spoiled a merge](values2-04-second-order-map-spoils-a-merge.md)
- [POP's `mmol/m^3 cm/s` was refused as ambiguous](values2-09-product-of-quotients.md)
- [A period with a decimal point was not kept with its unit](values2-decimal-period.md)
- [A merge of a river's outflow and the sea's inflow was refused](values4-05-outflow-and-inflow.md)
- [`mm.6h-1` was converted 3.6 times too large](values4-dot-before-a-count.md)
- [A merge of directions could point the opposite way](values41-02-merge-of-directions.md)
- [A runoff map in a merge lost its water](values41-04-runoff-map-in-a-merge.md)
- [A merged temperature was blended as a direction](values43-01-temperature-blended-as-a-direction.md)
- [A dot after a power was read as a decimal point](values5-03-dot-after-a-power.md)

## Restarts and repeated reads

- [A dead rank's last cursor made its read count](a-cursor-outlived-its-rank.md)
- [A first get could skip the get that was under way](a-first-get-may-skip-the-get-under-way.md)
- [A former holder's old disk hid the digests after a power cut](a-former-holder-hid-the-digests.md)
- [A get after a take-back was not synced](a-get-after-a-take-back-was-not-synced.md)
- [A restarted rank could skip one get between puts](a-get-between-puts-could-be-skipped.md)
- [A replay that differed raised `ValueError`](a-mismatch-was-explained-from-released-pages.md)
- [A replay that differed after a power cut was served](a-mismatching-replay-is-served.md)
- [A power cut forgot which reads were made](a-power-cut-forgets-which-reads-were-made.md)
- [A put ahead was read, lost and replaced](a-put-ahead-was-read-and-lost.md)
- [A mere stop let a replay through that could not be compared](a-stop-forgave-a-replay-that-cannot-be-compared.md)
- [Restarts of a reader between puts](between-restarts-under-harsh-faults.md)
- [A rank killed late in a recorded, C or Fortran get never received that read](clients3-01-03-work-after-the-read.md)
- [A get that waited for a sync starved on a full or slow disk](core2-04-08-gets-that-wait-for-a-sync.md)
- [Asking `next_time` spoiled a merge's replay](core2-10-next-time-of-a-merge.md)
- [After a power cut, only one holder's digests were read](core3-01-digests-of-the-other-holder.md)
- [A get that never returned came to count as made](core3-02-unreturned-get-is-forgotten.md)
- [After a crash, the reads of an initial file were offered again](core3-07-initial-reads-after-a-crash.md)
- [After a power cut, an input that is not read holds nobody](core3-09-unread-input-after-a-power-cut.md)
- [A second power cut forgot a lost step's first version](core9-05-second-power-cut-forgets-the-first-version.md)
- [Asking where one input goes on let a put past another's `max_behind`](credit-for-a-question.md)
- [The refusal of a replay was forgotten by an edit, and repeated for each shard](disks7-04-untold-loss-of-digests.md)
- [After a power cut inside a move, the emptied holder was asked for the digests](disks9-06-rollback-asks-the-emptied-holder.md)
- [After a power cut, two consumers read two versions of a step](known-12-two-versions-after-a-power-cut.md)
- [A restart gave a component's readers `EndOfStream`](launch-02-restart-ended-the-stream.md)
- [A replaced rank still got a step](record-09-a-replaced-rank-reads-on.md)
- [A read that had been made was forgotten](record-12-a-noted-read-is-forgotten.md)
- [A rank that was killed inside a get never got that step](record-14-killed-inside-a-get.md)
- [A synced run forgot reads in a power cut](record-16-a-power-cut-forgets-reads.md)
- [`next_time` called a saved put unsaved](record-19-next-time-denies-a-saved-put.md)
- [An idle reader that was lost with its broker could skip a read](record4-01-an-idle-reader-on-a-lost-machine-skips.md)
- [After a power cut, a merge's `next_time` named a read that was gone](record4-02-a-merge-offers-a-released-read.md)
- [After a power cut, a rank that no source reaches repeated its reads unmarked](record4-04-a-rank-without-sources-repeats-unmarked.md)
- [Two reads came again after a power cut of a synced run](two-reads-come-again-after-a-power-cut.md)
- [A life that was frozen at the end of a get, and replaced, held its producer](values5-04-replaced-at-the-end-of-a-get.md)

## Checkpoints, rewinds and branches

- [A branch told where components begin by an edit that it does not have](a-branch-told-restart-times-by-a-later-edit.md)
- [After a rewind, a checkpoint asked for a get from before the cut](a-checkpoint-before-the-first-get-between-puts.md)
- [A checkpoint did not wait out a stall of the disks](a-checkpoint-did-not-wait-out-a-stall.md)
- [A checkpoint returned with nothing saved](a-checkpoint-returned-unsaved.md)
- [A rank that nobody read cost the run its cuts](a-rank-that-nobody-read-cost-the-run-its-cuts.md)
- [A rewind kept half of the put ahead of its cut, or lacked it](between-put-ahead-of-a-cut.md)
- [Monthly means crashed a run that starts in year 1](clients1-25-month-before-year-1.md)
- [A wrapped `ReplayMismatch` no longer rewound the run](copies2-02-wrapped-mismatch.md)
- [A chain served day 31 as day 35](cuts-01-chain-serves-a-put-made-days-early.md)
- [A model that led by many cuts had dropped the one that was needed](cuts-02-leading-model-dropped-its-cut.md)
- [A rewind to before a detach ended the run for good](cuts-03-rewind-passes-a-detach.md)
- [A finished reader kept an abandoned history](cuts-04-finished-reader-keeps-an-abandoned-history.md)
- [The closing put waited for a lagged reader that had finished](cuts-05-closing-put-held-by-a-finished-reader.md)
- [A rank that no model held back dropped the coming cuts](cuts-06-free-rank-dropped-its-cut.md)
- [A model with a log of its own was never rewound](cuts-07-no-rewind-for-a-model-with-its-own-log.md)
- [Under `together`, one read held two lives of a model](cuts-08-one-read-from-two-lives.md)
- [A rewind ended a guest archiver with status 0](cuts-09-rewind-ends-a-guest-archiver.md)
- [A rewind kept a put that was half of each life](cuts-10-rewind-keeps-a-put-of-two-lives.md)
- [An archiver with checkpoints left the run with no cut](cuts-11-archiver-leaves-no-cut.md)
- [A job of a year was to end between two cuts](cuts-12-yearly-job-ends-between-cuts.md)
- [Crashes days apart passed for one that recurs](cuts-13-crashes-days-apart-pass-for-one.md)
- [Each job of a chain began with the day before's flux](cuts-17-chain-serves-yesterdays-flux.md)
- [`rewind` did not name the broker that it waited for](cuts-18-rewind-did-not-name-the-absent-broker.md)
- [After `run.end` was raised, day 45 was still served as day 59](cuts21-01-raised-end-serves-a-guess.md)
- [One crash at a run's end refused its repeated closing put](cuts21-02-repeated-closing-put-refused.md)
- [A run whose closing put was a guess may keep no cut to go on from](cuts21-03-finished-run-cannot-be-extended.md)
- [A model that puts at each step's end failed in its second job](cuts21-06-put-at-the-steps-end-not-due.md)
- [After one model had finished, an exact model's crash rewound everything](cuts21-09-exact-crash-rewinds-everything.md)
- [A put after the loop was saved as a true one at `run.end`](cuts31-02-seldom-closing-put-is-a-guess.md)
- [`rewind` ignored the checkpoints of a detached model](experiments-07-detached-model-and-cuts.md)
- [`rewind` accepted a cut whose lagged steps were not kept](experiments-20-cut-that-is-not-kept.md)
- [A rewind to before a detach ended the run for good](history-01-rewind-passes-a-detach.md)
- [A finished reader kept an abandoned history](history-02-finished-reader-keeps-an-abandoned-history.md)
- [A model that led by many cuts had dropped the one that was needed](history-03-leading-model-dropped-its-cut.md)
- [A rank that no model held back dropped the coming cuts](history-04-free-rank-dropped-its-cut.md)
- [`replay = "rewind"` could rewind without end](history-05-rewinds-without-end.md)
- [A chain failed in its second job, on the put that the manual asked for](history-06-chain-fails-on-its-closing-put.md)
- [The closing put waited for a lagged reader that had finished](history-09-closing-put-held-by-a-finished-reader.md)
- [A rewind repeated reads between puts that it had not forgotten](history-11-rewind-repeats-reads-between-puts.md)
- [`replay = "rewind"` could rewind without end](jobs-04-rewinds-without-end.md)
- [On a full disk, `rewind` gave a traceback, and an edit blamed the run file](lab-16-full-disk-garbles-messages.md)
- [A checkpoint failed on one slower disk](lines-04-checkpoint-on-one-slower-disk.md)
- [A rewind repeated reads between puts that it had not forgotten](operator-16-rewind-repeats-reads-between-puts.md)
- [A checkpoint that later calls overtook](overtaken-checkpoint.md)
- [A rank of the old job sent a step that a rewind had forgotten](paths-04-a-packet-of-an-abandoned-history.md)
- [An exit that was heard after a rewind ended a chain](record2-01-late-exit-after-a-rewind.md)
- [A rewind did not go round a partition](record2-02-rewind-in-a-partition.md)
- [After a rewind, a job did not notice a lost machine](record2-03-rewind-hides-a-lost-machine.md)
- [`next_time` stayed at an old closing put](record22-01-next-time-stays-at-an-old-closing-put.md)
- [A model that puts at its step's end, and checkpoints more often, fails in its second job](record22-02-put-at-the-steps-end-with-frequent-checkpoints.md)
- [`due` asked for a put that was then refused](record22-03-due-put-is-refused.md)
- [One broken job shifted its chain off the puts ahead](record5-01-a-broken-job-shifted-its-chain.md)
- [A rewind left a tight cycle one put short of room](record5-03-less-room-after-a-rewind.md)
- [A one-way chain of four models kept no cut](tools1-06-chain-keeps-no-cut.md)
- [A drained machine exited with 0 after a rewind](tools20-06-drained-machine-misses-a-rewind.md)
- [A rewind detached a component that had taken a detached one's name](tools20-09-rewind-detaches-a-namesake.md)
- [Under `together`, a lagged archiver has each job begin with a rewind (open)](tools50-a-lagged-archiver-is-past-the-cut.md)
- [A branch did not notice a map that was written anew](tools6-01-branch-forgets-the-maps.md)
- [`rewind` exited with 0 although a shard was lost](tools6-06-rewind-over-a-lost-shard.md)
- [`rewind` named the wrong read of an added input](tools9-05-rewind-misreports-an-added-input.md)

## Closing, detaching and guests

- [Another shard acted on a close after the rank had joined again](a-close-outlived-the-next-join.md)
- [A guest archiver gave 0 with saved reads left](a-guest-archiver-gives-0-after-a-stop.md)
- [A guest that died as its get returned was not dropped](a-guest-that-dies-as-its-get-returns-is-not-dropped.md)
- [The ranks of a guest that was run again began at different steps](a-second-guest-of-several-ranks-was-torn.md)
- [A guest archiver and the job that started it awaited each other](archive31-02-a-guest-and-its-job-awaited-each-other.md)
- [`sys.exit(0)` kept `detach_on_close` from detaching](calls-02-exit-0-voids-detach-on-close.md)
- [`closed_at` took a crash for a close](calls-07-closed-at-takes-a-crash-for-a-close.md)
- [A close in `finally` cost a read](calls-12-close-in-finally-costs-a-read.md)
- [A guest left out one of two outputs with like names](clients1-14-guest-drops-an-output.md)
- [A job stopped its brokers under a guest archiver](clients40-02-a-job-stopped-under-its-guest.md)
- [A second guest on another grid ended the first](connectors-04-a-second-guest-ends-the-first.md)
- [A model that closed as it crashed lost its archiver](connectors-07-archiver-quit-during-a-restart.md)
- [A second crash ended the run, for a close that was void](copies2-03-void-close.md)
- [A guest missed steps that were put after it had attached](core1-01-guest-misses-its-first-steps.md)
- [A consumer that came back deadlocked its producer](core1-05-a-returning-consumer-is-overdue.md)
- [After a broken close, gets worked and steps were dropped](core2-01-gets-after-a-broken-close.md)
- [A reader that closed as it crashed lost its steps, and `run` exited with 0](core2-06-slow-death-of-a-reader.md)
- [A guest with a late rank was dropped when its other rank was away for a moment](core2-09-guest-with-a-late-rank.md)
- [A consumer that came back caused a false deadlock, or lost its steps](core3-04-a-consumer-that-returns.md)
- [Credit from a consumer's close outlived its return](credit-outlived-a-close.md)
- [A checkpoint counted, and the detach before it did not](cuts-14-checkpoint-counts-but-not-its-detach.md)
- [A reader that had left was started again by a much later rewind](cuts-16-finished-reader-started-again.md)
- [A reader that had detached and computed on was dropped from its chain](cuts21-08-detached-reader-never-started-again.md)
- [A guest that attached again after each timeout stalled the model](cuts31-01-retrying-guest-stalls-the-model.md)
- [A run failed if one rank of a reader with checkpoints detached and exited](cuts31-03-one-detached-rank-closes.md)
- [A detached reader kept reads that a rewind had forgotten](cuts31-05-detached-reader-keeps-abandoned-reads.md)
- [A detached rank that came back and exited held its component's checkpoints](cuts41-01-a-detached-ranks-exit-held-the-checkpoints.md)
- [A job's end took the last reads of a rank that had left](cuts41-02-a-jobs-end-took-a-ranks-last-reads.md)
- [A guest that kept dying held a finished job for ever](cuts43-04-a-dying-guest-held-a-finished-job.md)
- [A job failed if a reader's rank crashed just after another had left](cuts43-06-a-peers-crash-just-after-a-rank-has-left.md)
- [Under `together`, a job still failed if a rank crashed just after another had left](cuts51-02-a-peers-crash-under-together.md)
- [A detached merge's `next_time` was past a get that had failed](cuts51-03-next-time-of-a-detached-merge.md)
- [`detach()` failed if the rank's holders were gone](cuts51-04-a-detach-without-holders.md)
- [A detached rank that was killed passed for finished](cuts52-01-a-killed-rank-passed-for-finished.md)
- [A crash elsewhere ends a detached rank's last work, and the job gives 0](cuts52-02-a-crash-elsewhere-ends-a-leavers-last-work.md)
- [An earlier crash fails the job of a rank that detaches later](cuts53-01-an-old-crash-fails-a-later-detach.md)
- [A caught error voided `detach_on_close`](endings16-02-caught-error-voids-a-detach.md)
- [A crash after a detaching close loses the replay](endings16-05-crash-after-a-detaching-close.md)
- [A detach lets a model drop the last cut](endings16-06-detach-lets-a-model-drop-the-cut.md)
- [A close at the end of a `--for` job counted as early](history-10-close-at-a-jobs-end.md)
- [A failover forgot a detached rank's held put](history-12-held-put-forgotten.md)
- [One rank's crash detached its siblings for good](jobs-13-siblings-crash-detaches-a-rank.md)
- [A close of the last job ended a stream in the next](jobs-15-an-old-close-ended-a-stream.md)
- [A detached reader stopped a chain that advanced](jobs-27-detached-reader-stops-a-chain.md)
- [A slow crash detached a reader for good](jobs21-02-slow-crash-detaches.md)
- [A close in `finally` and a pipe hid a crash, and its steps were dropped](jobs21-03-finally-behind-a-pipe.md)
- [Each early close under a launcher stalled the producer](jobs21-06-early-closes-stall.md)
- [A node's shutdown detached a reader, and the job gave 0](jobs21-07-shutdown-detaches-a-reader.md)
- [A producer's rank with no cells ended the wait for a guest](jobs41-02-an-idle-rank-ended-the-wait-for-a-guest.md)
- [A guest that failed in the last wait lost its reads](jobs41-05-a-guest-that-came-back-lost-its-last-reads.md)
- [After an edit, a reader's ranks wait for a sibling that has detached (open)](jobs51-04-a-detached-rank-is-awaited-after-an-edit.md)
- [A close dropped unread steps, though no put followed it](known-01-a-close-drops-steps-with-no-put.md)
- [A slow guest filled the disks](known-35-guest-fills-the-disks.md)
- [A consumer lost its reads while it was restarted](leads-01-restarted-consumer-lost-its-reads.md)
- [A consumer that had closed before a kill lost its reads in the next job](leads-16-closed-consumer-after-a-kill.md)
- [A guest that died inside `attach` held the producers for `stalled`](record-02-a-guest-dies-as-it-attaches.md)
- [A live guest was dropped](record-05-a-live-guest-is-dropped.md)
- [A detached reader that is behind the cut could never join again](record22-04-detached-reader-behind-the-cut-cannot-join.md)
- [After a detach and a crash, `next_time` gave the input's first read](simulator-41400142-next-time-of-a-detached-rank.md)
- [A detach forgot the reads of the rank's earlier lives](simulator-54300095-a-detach-forgot-earlier-lives-reads.md)
- [Six slips of the fixes to closes, guests and lifelines](six-slips-of-the-fixes-to-closes-guests-and-lifelines.md)
- [A guest on a slow link ended the run](size-07-slow-guest-ends-the-run.md)
- [With no supervisor, a close outlived a power cut](tools13-11-a-close-outlived-a-power-cut-under-up.md)

## Edits of the run file

- [A model that gained checkpoints and `replay = "rewind"` in one edit could not join](a-model-that-gains-checkpoints-is-sent-to-the-beginning.md)
- [An edit gave outputs to a rank that had left](an-edit-gave-outputs-to-a-rank-that-had-left.md)
- [After `--remask`, `latest` crashed until the next put](archive-01-latest-crashes-after-remask.md)
- [After an edit of the period, `latest` misdated a put](archive-24-latest-misdates-a-put.md)
- [Any edit drops the cuts that an unread rank lacks](core10-01-edit-drops-cuts-of-an-unread-rank.md)
- [An edit set back an output that nobody read](core13-01-edit-sets-back-an-unread-output.md)
- [A detached archiver barred the removal of a field](core13-04-detached-archiver-bars-an-edit.md)
- [Dropping `replay = "rewind"` at a stop lost reads](cuts21-05-dropping-rewind-loses-reads.md)
- [An edit that nobody asked for hid saved steps](cuts31-04-unasked-edit-hides-saved-steps.md)
- [`check` passed another `--region` that changed only the mask](cuts31-06-check-misses-a-curvilinear-region.md)
- [A chain of jobs never got past the edit that gave its archiver checkpoints](cuts41-03-a-chain-never-got-past-its-edit.md)
- [One cut was never made if a reader gained checkpoints ahead of a stand-in's cut](cuts41-03-rest-a-reader-past-a-stand-ins-cut.md)
- [An edit forgot that a replay could not be compared](disks7-04-edit-forgets-an-untraced-cut.md)
- [An early requeue dropped `--redecompose`](edits10-02-requeue-drops-redecompose.md)
- [A gain, or an edit of `units`, breaks an exact replay](edits10-05-gain-breaks-a-replay.md)
- [An edit that added strays and a total ended in a traceback](edits14-01-strays-with-a-new-total.md)
- [A detached consumer barred its producer's gain of `vectors`](edits14-03-detached-consumer-bars-a-gain.md)
- [A model that took over from an archiver got the old units](edits2-03-model-after-an-archiver.md)
- [After `--remask`, a regional consumer could not get its last read again](edits21-05-remask-releases-the-last-read.md)
- [With `--region`, an archiver's grid file was refused under another path](edits21-06-renamed-grid-file-is-refused.md)
- [Another `--region` with no `--grid` passed `check`, and ended the job](edits21-07-another-region-ends-the-job.md)
- [A rewind to an edit's cut gave a reader's faster rank its finished reads again](edits21-10-rewind-to-an-edit-repeats-reads.md)
- [A new input with `initial` began at the run's beginning](edits7-01-new-input-with-initial.md)
- [Removing an input's `vectors` changed reads that had been made](edits7-02-removed-vectors.md)
- [A model that puts at the end of its step was to restart past an unread read](edits7-03-gained-checkpoints-past-a-read.md)
- [A consumer that gained checkpoints skipped the rest of its initial reads](edits7-05-gained-checkpoints-skip-initial-reads.md)
- [Gaining or losing checkpoints changed what an earlier rewind kept](edits7-06-checkpoints-change-a-pending-rewind.md)
- [Slips of the last fixes to edits and wider masks](edits8-slips-of-the-last-fixes-to-edits.md)
- [After an edit of `strays`, reads lacked whole producer ranks](experiments-01-edit-needs-released-cells.md)
- [A consumer that gained checkpoints read blank frames](experiments-08-new-checkpoints-blank-frames.md)
- [A rewind after an edit gave a mean without some puts](experiments-10-rewind-into-a-graft.md)
- [An edit threw the whole run away](experiments-11-edit-rewinds-the-run.md)
- [Another run's carryover was served](experiments-13-foreign-carryover.md)
- [`check --dir` passed an edit that the job refused](experiments-14-check-passes-a-refused-edit.md)
- [Adding `v` spoiled `u` in frames from before the edit](experiments-15-new-half-of-a-vector.md)
- [A merge could be edited into a plain input](experiments-16-merge-becomes-plain.md)
- [A new budget over a fraction counted part of a window](experiments-17-budget-of-half-a-window.md)
- [After an edit, saved steps wait for their producer to join](experiments-21-steps-wait-for-their-producer.md)
- [A retimed sum was counted again after a rewind](k63-sum-counted-twice-after-an-undo.md)
- [Another `--grid` for the archiver or viewer passed `check`, and ended the job](lab-04-grid-in-a-command.md)
- [A job deleted the user's folders whose names began with `before-edit-`](lab-06-job-deletes-users-folders.md)
- [After a rewind, a run could be neither edited nor branched](lab-14-rewind-does-not-level-readers.md)
- [An archiver's new command let an edit drop a field that it had yet to write](last3-03-new-command-drops-a-field.md)
- [An open mean was wrong after its lag became, or ceased to be, one period](level-01-mean-across-an-edit-of-its-lag.md)
- [A longer mean that began with no saved put could not be read](level-03-longer-mean-with-nothing-saved.md)
- [After a shorter lag, a mean's window named a put that it lacked](level-04-window-past-its-saved-total.md)
- [A saved mean was too small in partly valid cells, once its window had one put](level-06-mean-scaled-to-one-put.md)
- [A consumer without checkpoints silently missed puts when its mean lengthened](level-07-puts-skipped-without-checkpoints.md)
- [A remask was refused to ranks that give their own corners and have halos](methods-02-remask-refused-to-halos.md)
- [After `--remask`, a lagged read through a map lost the cells that were masked now](methods-06-remask-through-a-map.md)
- [A rank whose halo differs from its owner's cells was refused after an edit](numbers-04-halos-refused-after-an-edit.md)
- [Undoing an edit gave finished reads again, unmarked](operator-03-undo-repeats-reads.md)
- [A saved mean was served with a window that was not its own](operator-04-retimed-mean-false-window.md)
- [An edit of a period or lag dropped the step on which a consumer had died](operator-06-edit-drops-a-read-in-doubt.md)
- [Under `--remask`, a consumer's new cells were missing, and its open mean was wrong](operator-10-new-cells-without-their-steps.md)
- [One detached rank made a run without cuts refuse every edit](operator-11-detached-rank-blocks-edits.md)
- [After an edit of a period and a rewind, the `initial` file answered reads in mid-run](operator-13-initial-file-in-mid-run.md)
- [After `--remask` and a rewind, a mean lacked cells that its new puts had](operator-14-reopened-mean-lacks-cells.md)
- [`check` called an interrupted edit damage](operator-15-interrupted-edit-called-damage.md)
- [A rewind to an edit's cut undid one rank's detach](operator-17-rewind-undoes-a-detach.md)
- [An edit and a power cut emptied both copies of a cut](outside-12-edit-moves-steps-unsynced.md)
- [An archiver with a plain and a lagged input cannot gain checkpoints at a job's end (open)](record6-01-a-lagged-archiver-gains-no-checkpoints.md)
- [A new period gave an open mean's saved puts another weight](retiming-01-saved-mean-had-another-weight.md)
- [A chain redecomposed in every job](stored-chain-redecomposes-every-job.md)
- [Gaining `extensive` or `vectors` spoiled a budget's open mean](tools1-01-gained-key-and-a-budget.md)
- [A refused `up` had already made its edit](tools1-03-refused-start-made-its-edit.md)
- [Between an edit and the joins, saved steps had one copy](tools1-04-one-copy-after-an-edit.md)
- [A run without its `inheritance/` began again at t=0](tools1-07-carryovers-gone.md)
- [A refused edit was accepted as a second edit](tools1-08-second-edit.md)
- [After an edit, a step that only some ranks had put was saved anew](tools1-09-step-of-one-rank-replaced.md)
- [A mean that was open when its fields became a vector mixed puts](tools1-12-vector-gained-in-a-window.md)
- [An edit on the same cells passed for other cells](tools13-01-02-edit-passes-for-other-cells.md)
- [A rewind after edits gave half a mean](tools13-03-cut-of-an-earlier-period.md)
- [A budget counted over a fraction that its step never had](tools13-04-budget-over-a-later-field.md)
- [A field that the planner refused could not be taken back](tools13-05-refused-field-stays.md)
- [An added field in % changed the last bits of reads that had been made](tools13-06-percent-field-changes-old-reads.md)
- [A gain that the planner refused could not be taken back](tools13-07-refused-gain-stays.md)
- [A gained vector lost the saved steps of a component that was read alone](tools13-08-gained-vector-loses-a-component.md)
- [Gained vectors gave one field's values under another's name](tools13-09-gained-vectors-mix-up-fields.md)
- [An old field's offset was added after `normalize = "cell"`](tools13-10-old-offset-after-normalize.md)
- [An edit forgot what a power cut had taken](tools3-01-edit-forgets-what-a-power-cut-took.md)
- [A second edit gave a model the archiver's quantity](tools4-01-second-edit-after-an-archiver.md)
- [Saved reads were lost when kept weights were replaced](tools4-02-replaced-weights-lose-reads.md)
- [The mean that is open at a gain of vectors depends on the ranks](tools4-10-gained-vector-depends-on-ranks.md)
- [A guest's name could not become a component's](tools6-03-guest-becomes-a-component.md)
- [A gain after an edit or a branch read cells that were never kept](tools6-05-gain-after-an-edit-lacks-cells.md)
- [A model that gained checkpoints was to restart at a time that it had not reached](tools6-07-gained-checkpoints-between-puts.md)
- [A second edit dropped saved steps that were unread](tools6-08-second-edit-drops-unread-steps.md)
- [A reader that gained an output could not put](tools9-01-first-output-of-a-reader.md)
- [An edit of `method` or `fill` dropped unread reads](tools9-02-edit-of-fields-drops-reads.md)
- [After a power cut, an edit changed reads that had been made](tools9-08-edit-after-a-power-cut-changes-reads.md)
- [A field could not be removed after a job that ran to `run.end`](user-04-written-field-cannot-go.md)
- [A refused field ended every later job](user-08-mistake-outlives-its-correction.md)
- [One start without `checkpoint_every` lost the run](user-11-lost-checkpoint-line.md)
- [An edit let a masked halo become its rank's own](values14-04-an-edit-took-an-owners-new-mask.md)
- [After an edit, a merge's unnamed part was blended plainly again](values43-02-unnamed-part-after-an-edit.md)

## Backups and copies

- [A broker stamped its disk in the old place of a folder that had just moved](a-broker-stamps-the-old-place-of-a-moved-folder.md)
- [A copy that was given the writer's freed inode took back its days](a-copy-with-the-writers-inode-took-its-days.md)
- [A copy in its original's place moved that one's files](archive31-04-a-branch-moved-its-controls-files.md)
- [A branch of a control that had just been moved took its valid days](archive41-01-a-branch-of-a-moved-control.md)
- [A backup from just after a move is restored as a copy](clients40-09-a-backup-from-just-after-a-move.md)
- [A copy of a run refused the archive that was copied with it](combinations-copy-refuses-its-own-archive.md)
- [One seed on the original's folder destroyed a copy that had yet to start](copies2-06-original-overwrites-an-unstarted-copy.md)
- [A backup was told from two bad disks by a guess](core5-02-backup-told-by-a-guess.md)
- [A live copy into an earlier backup was refused at every start](edits21-02-refreshed-live-backup.md)
- [A live copy never started if a checkpoint that was no cut fell between its steps and its records](edits21-03-live-copy-over-a-checkpoint-that-is-no-cut.md)
- [Mending gave a copy's records a checkpoint that its steps lacked](edits21-04-mended-copy-names-a-checkpoint-that-it-lacks.md)
- [`gridlink down` on a live copy made every start fail](edits21-08-down-on-a-copy.md)
- [A slow copy forgot the one cut that all its steps reached](edits21-09-slow-copy-forgets-its-cut.md)
- [A backup of a live run was accepted over later steps](experiments-02-live-backup.md)
- [A rewound copy of a run refused its own archive](experiments-05-rewound-copy-refuses-its-archive.md)
- [A restored backup went on into the archive or recording of its abandoned future](experiments-06-restored-backup-mixes-histories.md)
- [`down` on an old folder stopped another run](jobs-01-an-old-folder-stopped-another-run.md)
- [Commands for a backup acted on an original that was moved and renamed](jobs31-06-a-backup-spoke-for-a-moved-original.md)
- [A backup in its original's old place spoke for it](jobs32-04-a-backup-in-its-originals-old-place.md)
- [A copy on another file system kept its original's identity](known-17-copy-keeps-the-identity.md)
- [A copied ensemble member wrote into the control's archive](lab-13-copy-takes-the-archive.md)
- [One seed on a copy's folder destroyed the original's records](launch-10-seed-on-a-copy.md)
- [A copy that got its original's old inode spoke for it](links41-01-a-copy-with-its-originals-old-inode.md)
- [A backup whose steps were of an earlier job than its records could not go on](links41-02-a-backup-with-steps-of-an-earlier-job.md)
- [A copy took over its original's earlier `--out`](links51-01-a-copy-took-its-originals-earlier-out.md)
- [A copy of a run that had just been restored took its archive](links51-02-a-copy-took-a-restored-runs-archive.md)
- [A renamed run that is restored from an earlier backup is refused its archive](links52-01-a-renamed-run-restored.md)
- [Where machines share no folder, a copy of a run just restored takes its archive](links52-02-a-copy-of-restored-machines.md)
- [A run that is moved to another file system, and back under another name, becomes another run](links52-03-moved-away-and-back.md)
- [A backup that was refreshed after an edit could not be restored](operator-01-refreshed-backup-is-lost.md)
- [A copy of a live run could never start if a checkpoint was completed meanwhile](operator-02-live-copy-refused-for-ever.md)
- [A moved experiment could not be rewound past an edit](operator-05-moved-experiment-cannot-rewind.md)
- [A backup from before a rewind was refused by its archive](operator-07-backup-is-refused.md)
- [A copy's guest was refused the archive that was copied with it](parts9-11-guest-of-a-copy.md)
- [A restored `run.json` gave one field another's values](tools1-02-manifest-from-before-an-edit.md)
- [A disk of a job that a restore had undone was served](tools1-11-disk-of-an-undone-job.md)
- [A refreshed backup repeated an old rewind](tools20-02-old-rewind-is-repeated.md)
- [Long after a restore, a moved run was refused its archive](tools20-03-old-restore-bars-a-moved-run.md)
- [A run on a cloned volume kept its identity](tools20-05-a-cloned-volume-kept-the-run-id.md)
- [With the files on tape, a branch took a live run's archive](tools20-08-other-run-ousts-an-archiver.md)
- [Commands for a backup acted on its renamed original](tools30-04-a-backup-spoke-for-its-renamed-original.md)
- [A restored backup kept later files if its next job had no read](tools30-06-abandoned-files-with-no-next-read.md)
- [A backup that spanned a job's end could be neither started nor rewound (partly open)](tools40-02-a-backup-across-jobs.md)
- [A copied experiment is refused its own copy of the archive](tools50-01-a-copy-was-refused-its-own-archive.md)
- [A spare copy with the freed inode passed for a restored run's original](tools50-04-a-spare-backup-passed-for-the-original.md)

## Brokers, disks and networks

- [A call failed before `lost` had passed, after its shard had moved](a-call-failed-early-after-moves.md)
- [A frozen rank passed for dead after a short outage](a-frozen-rank-passed-for-dead-after-a-short-outage.md)
- [A large piece passed for a silent broker](a-large-piece-passed-for-silence.md)
- [A holder kept one read more than planned](a-read-more-than-planned.md)
- [A shard keeps returning to a machine whose link is saturated](a-shard-keeps-returning-to-a-saturated-link.md)
- [`DataLost` advised a restart that could not help](advice-for-a-shard-with-no-disk.md)
- [A mask for each of 80,000 levels made brokers pass for dead](clients1-26-a-mask-for-each-level.md)
- [With both holders silent, no rank was said to lack a copy](connectors-17-no-copy-counts-as-two.md)
- [An old disk beside an unreadable log passed for the whole shard](copies2-04-old-disk-beside-an-unreadable-one.md)
- [One unreadable log stopped a synced run after a power cut](copies2-04-unreadable-log-stops-a-synced-run.md)
- [One unreadable log made `rewind`, `branch` and every edit fail](copies2-05-unreadable-log-blocks-the-tools.md)
- [An unanswered `down` erased the note that the last job was saved](copies2-down-forgets-a-saved-job.md)
- [A disk that stalled as the run finished failed its machine's command](core10-05-stuck-disk-fails-a-finished-share.md)
- [A file server that hung froze every broker](core9-04-hung-file-server-freezes-the-brokers.md)
- [An old disk beside a log with one rotten step passed for the whole shard](disks3-01-old-disk-beside-a-rotten-step.md)
- [A given-up broker that woke made its machine end healthy ranks](disks3-02-given-up-broker-fails-the-run.md)
- [The mark of an undone job condemned two sound disks](disks3-05-mark-of-an-undone-job.md)
- [A long stall of every disk failed a put that is kept in memory](disks7-03-stall-of-every-disk.md)
- [`down` gave up on a shard that had just moved to a stuck disk](down-on-a-stuck-disk.md)
- [`drain` waited ten minutes for a run that had stopped](drain-waited-for-a-stopped-run.md)
- [A put in transit raised `NotSaved`](guards21-05-put-in-transit.md)
- [A shard went back to a disk that was still slow](guards21-lead-shard-returns-to-a-slow-disk.md)
- [A broker's long turn passes for its death](k35-long-turns.md)
- [Rot in a log's last record passed for a torn write](known-07-rot-in-the-last-record.md)
- [A finished `drain` struck again](known-29-late-drain.md)
- [A namesake displaced a paused broker, which then exited with 0](known-30-a-namesake-displaces-a-paused-broker.md)
- [A full disk gave a joining model `ConfigError`](known-39-full-disk-refuses-a-component.md)
- [`down` succeeded with a shard on one disk](launch-03-down-counted-unseen-copies.md)
- [A shard kept returning to its ranks' full disk](leads-07-shard-returns-to-a-full-disk.md)
- [A moment without memory spoiled a time mean](leads-11-fold-short-of-memory.md)
- [A crash during a move stalled the shard for an hour](lines-01-lender-indexes-for-each-blob.md)
- [Puts gave up while a backlog was copied](lines-02-puts-give-up-during-a-copy.md)
- [A put failed while one holder spilled](lines-03-put-during-a-spill.md)
- [Steps that had been read kept their memory](lines-05-read-steps-keep-their-pages.md)
- [A restart during a spill left a mean unfolded](lines-06-window-never-folded.md)
- [A new holder did not go round a partition to its lender](lines-07-no-way-round-to-a-lender.md)
- [Kept means were copied before the puts](lines-08-kept-means-copied-first.md)
- [Joins failed while a resumed run read its disk](lines-09-join-during-the-disk-check.md)
- [Near took a rank that it had dropped for dead](near-took-a-rank-that-it-dropped-for-dead.md)
- [`down` deleted the only copy of carried steps](power-01-carryover-dropped-too-soon.md)
- [A slow third disk slowed every synced put, and nothing named it (open in part)](reads31-01-a-slow-third-disk-slows-every-put.md)
- [A far holder's slow disk slowed every get](reads31-06-a-slow-far-disk-slows-every-get.md)
- [Polls can miss their error while surveys are long (open)](surveys-01-polls-between-long-surveys.md)
- [An archiver did not go round a partition](record2-05-archiver-in-a-partition.md)
- [One disk's damaged stamp refuses every later job](record6-a-damaged-stamp-refuses-every-job.md)
- [The check of room counted a piece once for each of its readers](room-shared-pieces-counted-twice.md)
- [The couplings did not fit one message](scale-01-couplings-overflow-a-message.md)
- [Set-up of thousands of inputs made brokers pass for dead](scale-02-set-up-passes-for-dead.md)
- [A slow read kept a departed shard in a broker's memory](simulator-54300085-a-slow-read-kept-a-shard-in-memory.md)
- [Time means made a failover outlast `lost`](size-02-means-outlast-lost.md)
- [A resumed job failed while a lost disk was refilled](size-03-refill-outlasts-lost.md)
- [Joins failed while a resumed run read its disk](size-04-join-during-the-disk-check.md)
- [A large read in transit gave `PeerLost`](size-05-read-in-transit.md)
- [A checkpoint failed on one slower disk](size-06-checkpoint-on-one-slower-disk.md)
- [A rank gave up in the middle of its answer](size-08-rank-gives-up-amid-its-answer.md)
- [A broker that was still writing could be killed](size-lead-writer-killed.md)
- [A broker at its limit of open files lost a rank's puts](specs-01-a-segment-that-never-arrived.md)
- [`down` killed brokers that were still writing](specs-03-down-killed-slow-writers.md)
- [On a full disk, `down` stopped nothing](specs-04-full-disk-stopped-nothing.md)
- [A moment without descriptors left a shard stuck](specs-07-no-descriptors-in-a-failover.md)
- [A speed test raised in a broker at its limit of open files](speed-test-at-the-file-limit.md)
- [A run that needed more than its disk was let in](storage-01-run-outgrows-its-disk.md)
- [A closed consumer's reads outgrew the plan](storage-02-closed-consumer-outgrows-the-plan.md)
- [A restart during a sync hid all later steps](storage-03-later-steps-stay-hidden.md)
- [A damaged disk replaced the sound one of a broker that started late](storage-04-late-sound-disk.md)
- [A failover with very many pieces never ended](storage-05-failover-with-many-pieces.md)
- [A full disk kept its copy, and then blocked a failover](storage-06-full-disk-blocks-a-failover.md)
- [Nothing held a producer whose pieces waited to be folded](storage-07-time-mean-falls-behind.md)
- [A damaged copy replaced the disk of a broker that had only crashed](storage-08-crashed-sound-holder.md)
- [A disk that stuck in a read was never noticed](storage-09-stuck-reads.md)
- [A disk that stuck in a large write outlasted `lost`](storage-11-stuck-in-a-large-write.md)
- [Four seconds of read errors ended a run for good](storage-12-passing-read-errors.md)
- [Tiny files stayed after their steps had been read](tiny-spent-files-stayed.md)
- [A drained broker stayed a mark keeper](tools40-lead-a-drained-broker-stays-a-mark-keeper.md)
- [`down` exited with 0 though steps had one copy, or none](tools6-02-down-succeeds-after-a-loss.md)

## Voters and the coordinator

- [A late coordinator disowned a copy that `down` had counted](a-late-coordinator-disowned-a-copy.md)
- [A seed that missed a copy's first job counted as a stranger](copies2-01-seed-that-missed-a-copy.md)
- [A paused coordinator lost its name at once](disks3-04-paused-coordinator-loses-its-name.md)
- [The report of etcd's crash never gave its reason](disks9-04-etcd-s-reason-was-hidden.md)
- [New seeds began a new run beside the old one's holders](failures-07-new-run-beside-the-old.md)
- [`recover` took complete checkpoints back](known-02-recover-loses-checkpoints.md)
- [Two seeds with old disks took a checkpoint back](known-05-two-old-seeds.md)
- [Running brokers ignored the coordinator after `recover`](known-33-terms-go-back.md)
- [`drain` ended a seed whose vote was needed](leads-15-drain-takes-the-quorum.md)
- [A voter that was cut from another kept its seat](links41-03-a-tunnelled-voter-kept-its-seat.md)
- [A drain of the coordinator took the quorum while the other two voters were cut apart (partly open)](links43-01-a-drain-of-the-voter-that-joins-two-others.md)
- [`down` succeeded while a seed had erased its records](power-02-down-while-a-seed-rejoined.md)
- [A second lost disk, beside a learner, left no coordinator](power-03-second-loss-beside-a-learner.md)
- [Slow syncs deposed every coordinator](record2-04-slow-syncs-deposed-every-coordinator.md)
- [A link that was down between two voters failed a finished run](record2-06-a-link-between-voters-failed-a-finished-run.md)
- [No way round a link to the coordinator](record4-03-no-way-round-a-link-to-the-coordinator.md)
- [After `recover`, a join was never answered](recover-gives-a-life-twice.md)
- [`recover` refused seeds that were still starting](recover-refused-seeds-that-were-starting.md)
- [After `recover`, a rank joined another shard](recovered-rank-in-another-shard.md)
- [A slow member of etcd was replaced again and again](starved-learner.md)
- [Restored voters gave up their disks one by one, on a leftover's word](tools40-03-restored-voters-gave-up-one-by-one.md)
- [A chain of short jobs never replaced a lost voter](tools40-lead-short-jobs-keep-a-lost-voter.md)
- [A job waited `timeouts.stalled` for a quorum that it had lost](voter-lost-beside-a-learner.md)
- [With the user's etcd, a `--share` run never started](voters-01-own-etcd-hung-a-shared-run.md)
- [`recover` said that a running seed did not answer](voters-02-recover-refused-a-seed-that-ran.md)
- [Voters that were then listed as seeds could not vote](voters-03-a-voter-listed-as-a-seed.md)
- [One leftover folder left a new run with no voters, for good](voters-04-a-leftover-folder-unseated-a-new-run.md)
- [A rack that had been away never got its seat back](voters-05-two-voters-stayed-in-one-rack.md)
- [In a copy, a seed that had missed a change of voters never heard of it](voters-06-a-copy-left-a-seed-out.md)
- [The same folders on renamed hosts began again at 0](voters-07-renamed-hosts-began-a-new-run.md)
- [One machine that failed twice ended the quorum](voters-08-one-voter-that-crashed-twice.md)
- [`drain` left a voter's seat empty](voters-09-drain-took-a-voter-away.md)
- [`recover` behind a partition made a second coordinator](voters-10-recover-behind-a-partition.md)
- [Spreading the voters forgot a detach](voters-11-the-spread-forgot-a-detach.md)
- [`recover` forgot half a checkpoint](voters-12-recover-forgot-half-a-checkpoint.md)
- [A machine that was lost as the voters spread ended the run for good](voters-13-a-machine-lost-as-the-voters-spread.md)
- [A voter whose clock went back could not be reached](voters-14-a-voter-whose-clock-went-back.md)
- [`recover` went back without being asked](voters-15-recover-took-an-old-copy-for-the-last.md)
- [A leftover voter undid a restore](voters-16-a-leftover-voter-undid-a-restore.md)
- [One flipped bit in voters.json failed every job](voters-17-one-bit-of-voters-json.md)
- [`recover` from a voter that had missed a join lost a producer's steps](voters-18-recover-from-a-voter-that-missed-a-join.md)
- [`recover` from a voter that was cut off went back without being asked](voters-19-recover-from-a-voter-that-was-cut-off.md)
- [A voter that is lost while a sound one's seat changes hands takes the quorum with it](voters-20-a-loss-while-a-seat-changes-hands.md)
- [Two leftover voters undid a restore in silence](voters-21-two-leftover-voters-undid-a-restore.md)
- [Servicing machines in turn left a seat empty](voters21-01-a-rolling-drain-left-a-seat-empty.md)
- [A sound voter lost its seat to a machine that could not vote](voters21-02-a-seat-for-a-machine-that-cannot-vote.md)
- [`recover` refused a whole voter if no broker had a copy](voters21-03-recover-needed-a-brokers-copy.md)
- [A host that had lost its data was taken for a renamed one](voters21-04-a-known-host-was-taken-for-a-renamed-one.md)

## Launching and exit statuses

- [A broker that was killed during the start ended the job](a-broker-killed-during-the-start-ended-the-job.md)
- [A call for a dead broker held up an `mpirun` that had drawn its port](a-knock-holds-up-mpirun.md)
- [A `down` that came while an exit was judged failed the job](a-stop-overtook-the-judging-of-an-exit.md)
- [An earlier life's error restarted a model that had finished](an-earlier-life-s-error-restarted-the-next.md)
- [With a full home, ranks ran the code from before a patch](calls-08-stale-modules.md)
- [A crash was blamed on an error that had been caught](calls-10-crash-blamed-on-a-caught-error.md)
- [A broker's pause of 3 s at the stop ended a chain](clients30-11-a-pause-at-the-stop-ended-a-chain.md)
- [A broker's crash as a `--share` run ended failed its machine's command](copies2-07-broker-crash-at-the-end.md)
- [A replaced machine's late join displaced the spare's rank](core13-03-a-replaced-machines-late-join.md)
- [A seed that came back as the job ended failed it](cuts-15-a-late-seed-failed-the-job.md)
- [`|| [ $? -lt 2 ]` forgave the status 3](cuts43-02-any-comparison-forgave-every-status.md)
- [The orphan of a task that finished outlived the run](disks3-03-orphan-of-a-finished-task.md)
- [A spare that came second exited with 1](disks7-05-spare-lost-its-name.md)
- [A machine that had heard of the end stayed for as long as a seed was frozen](disks9-03-machine-stays-beside-a-frozen-seed.md)
- [An idle spare exited with 1 from a run that had finished](edits7-04-spare-asked-a-frozen-seed.md)
- [A finished component fails a job that has recovered](endings16-03-finished-component-fails-a-recovered-job.md)
- [A spare does not replace a machine that is dead from the start](faults-09-node-dead-from-the-start.md)
- [A component that had finished was started again on a lost node](finished-component-on-a-lost-node.md)
- [A machine whose broker was given up raced the end of the run](given-up-machine-raced-the-end-of-the-run.md)
- [A `--share` job without one of its machines never ended](jobs-02-share-that-never-comes.md)
- [A `--share` job never ended if a rank exited without joining](jobs-03-rank-that-never-joins.md)
- [Crashes at two steps passed for one that recurs](jobs-05-two-crashes-pass-for-one.md)
- [A killed `broker --share` command hung every machine](jobs-09-killed-share-command.md)
- [Dead ranks of a launcher that hung were never restarted](jobs-12-dead-ranks-of-a-live-launcher.md)
- [A crash behind a pipe counted as a finish](jobs-14-aborted-rank-counts-as-finished.md)
- [A killed job's end outlived it](jobs-16-a-killed-jobs-end-outlived-it.md)
- [One loss in a job's first second ended it](jobs-17-a-loss-as-a-job-resumed.md)
- [A machine's next command joined the job that was stopping](jobs-18-the-next-command-joined-the-old-job.md)
- [A brief outage as the brokers started ended the job](jobs-19-outage-at-the-start.md)
- [`mpirun` allowed its ranks a second after SIGTERM, and not ten](jobs-21-mpirun-cuts-the-grace-short.md)
- [A stalled file system ended a job if a rank exited meanwhile](jobs-23-stall-at-a-ranks-exit.md)
- [A lagged reader that simply ended failed its job](jobs21-01-lagged-reader-fails-its-job.md)
- [One rare input hid a killed reader](jobs21-04-rare-input-hides-a-kill.md)
- [A generator that had read everything failed its job](jobs21-05-generator-fails-its-job.md)
- [One finished stream hid a crash before the join](jobs31-01-a-finished-stream-hid-a-crash-before-the-join.md)
- [A bar in its command failed a model that had finished](jobs31-02-a-bar-failed-a-finished-model.md)
- [A producer that was started by hand held the job for ever](jobs31-04-a-hand-started-producer-held-the-job.md)
- [A reader that was started by hand was cut off before its checkpoint](jobs31-05-a-hand-started-reader-lost-its-checkpoint.md)
- [A model with no checkpoint at the run's end passed for crashed](jobs32-01-a-finished-model-had-to-join-again.md)
- [Another program's `|| true`, or a pipe in `bash -c`, hid a crash](jobs32-02-words-of-a-command-hid-a-crash.md)
- [`run` stopped under a reader whose producer was also started by hand](jobs32-03-a-second-reader-by-hand-was-cut-off.md)
- [A forgiven status failed the job if another program followed](jobs32-05-a-forgiven-status-before-another-program.md)
- [A share failed a rank that its script had started in the background](jobs41-01-a-share-failed-a-background-rank.md)
- [Another program's `|| [ $? -eq 1 ]` forgave the model](jobs41-03-another-programs-status-forgave-the-model.md)
- [Three ways to forgive a status no longer did](jobs41-06-three-forms-no-longer-forgave.md)
- [A rank that never joined passed for finished if a sibling had joined](jobs41-a-rank-that-never-joined-beside-its-siblings.md)
- [Another launch's failure restarted a finished model, and failed its job](jobs51-01-another-launchs-failure-fails-a-finished-job.md)
- [A job without a first coordinator, or a holder after a power cut, did not ask for a next one](k34-waits-for-a-first-coordinator.md)
- [A chain of `--share` jobs that got nowhere was never stopped](k72-futile-chain-of-shares.md)
- [A rank's sign was removed while its earlier life counted as running](known-75-sign-removed-too-soon.md)
- [A full disk ended the run through its output](lab-01-full-disk-ends-the-run-through-its-log.md)
- [A job that outlived its terminal exited with 1](lab-03-closed-terminal-fails-a-job.md)
- [Unread output stopped the supervisor](lab-12-unread-output-stops-the-supervisor.md)
- [Two spares replaced both holders of a shard](launch-01-two-spares.md)
- [Every `--share` command exited with 0, though a rank never finished](launch-04-share-exited-with-0.md)
- [`down` took an old `stopped` file for success](launch-05-down-trusted-an-old-file.md)
- [A lost node with no spare gave 1, not 75](launch-06-lost-node-ended-the-chain.md)
- [A rank under `timeout` got no signal, and outlived `run`](launch-07-timeout-hid-its-rank.md)
- [A component that died with its node counted as finished](launch-11-lost-node-passed-for-finished.md)
- [A refused machine's ranks displaced the spare's](launch-12-refused-machine-displaced-ranks.md)
- [A broker left from the last run joined the next](launch-13-leftover-broker.md)
- [After a brief outage, a node's real loss went unnoticed](launch-14-brief-outage-hid-a-lost-node.md)
- [`up` hung with its standard input closed](launch-15-closed-standard-input.md)
- [`check` ignored `GRIDLINK_RUN`](launch-check-ignored-gridlink-run.md)
- [`run` reported success after a `down` from outside](leads-03-success-after-an-outside-down.md)
- [Machines with different map files were let in](leads-06-different-maps.md)
- [A machine that kept fewer cuts was let in](leads-13-fewer-cuts.md)
- [A spare replaced a machine before it had dug its tunnel](links41-04-a-spare-came-before-the-tunnel.md)
- [The lowest allowed releases did not work](outside-05-lowest-versions.md)
- [No broker started at idle priority](outside-10-idle-priority.md)
- [Some names of a run's folder hung or crashed it](outside-18-folder-names.md)
- [A short pause during the stop ended a chain](record2-07-a-pause-during-the-stop-ended-a-chain.md)
- [A machine that came back as its job finished gave 1](record3-02-a-machine-back-at-the-end-gave-1.md)
- [A full disk at a machine's start gave an error that named no file](record3-full-disk-at-a-machines-start.md)
- [A machine with no ranks that came back late ended its chain with 0](record4-05-a-late-machine-ended-its-chain.md)
- [Both holders of a shard that died as a `--share` job stopped ended its chain](record5-02-holders-lost-as-a-shared-job-stops.md)
- [The last lines of a log decided whether to restart](specs-05-restart-decided-by-log-text.md)
- [A model that printed "°C" made `run` crash](specs-10-degree-sign-ended-the-run.md)
- [A broker that could not start ended a supervised run](storage-10-one-broker-ended-the-run.md)
- [A machine with an empty folder was refused, with the same run file](tools1-05-new-machine-shut-out.md)
- [Another `run.name` on one machine shifted that rank's cells](tools20-01-run-name-shifts-cells.md)
- [A spare restarted a model that takes no checkpoints](tools20-07-spare-restarts-a-model-without-checkpoints.md)
- [A crash before the join, behind a pipe, counted as a finish](tools30-01-a-hidden-crash-before-the-join.md)
- [A command that retried its model failed a finished run](tools30-02-a-retry-failed-a-finished-run.md)
- [A chain of `--share` jobs ended for futile jobs that were not in a row](tools30-03-futile-jobs-were-not-in-a-row.md)
- [A kill behind a pipe, after the last put, counted as a finish](tools30-07-a-hidden-kill-at-the-last-checkpoint.md)
- [An archiver that was killed in the last day passed as finished](tools30-08-a-hidden-kill-before-a-read-at-the-end.md)
- [`run` stopped the brokers under an archiver that was started by hand](tools30-09-a-hand-started-archiver-was-cut-off.md)
- [A drained machine that was switched off held the run for a quarter of an hour](tools4-09-drained-machine-that-goes.md)
- [A broker's pause ended the wait for a reader that was started by hand](tools40-01-a-pause-ended-the-wait-for-a-reader.md)
- [A later program's `|| true` forgave the model](tools40-04-a-later-programs-forgiveness.md)
- [A job that got on and then had SIGTERM did not part the futile ones](tools40-05-a-broken-off-job-did-not-count.md)
- [A suspension of the job passed for its reader's stall](tools40-06-a-suspension-passed-for-a-stall.md)
- [A spare exited with 0 whatever became of the run](tools6-04-spare-exits-with-0.md)
- [`gridlink run` outlived `down`, and then stopped the next job](tools9-04-run-outlives-down.md)
- [Ctrl-C during the start did no `down`](user-06-interrupted-start-skipped-down.md)
- [Under TLS, calls for a dead broker hold up an `mpirun` that has drawn its port (open)](values51-02-tls-holds-up-mpirun.md)

## Slurm

- [A failing `sstat` requeued a job whose script lived](cuts51-01-a-failing-sstat-requeued-a-job.md)
- [A Slurm job that was cancelled at its start was not stopped](edits10-01-a-job-cancelled-at-its-start-was-not-stopped.md)
- [`scancel --signal=USR1` killed Gridlink's own components](jobs-06-usr1-kills-own-components.md)
- [`scancel` ended the brokers before `down`](jobs-07-scancel-ends-the-brokers-first.md)
- [A job idled without its brokers after SIGTERM](jobs-08-job-idles-without-brokers.md)
- [A lost node's lock ended the chain](jobs-10-lost-nodes-lock-ends-the-chain.md)
- [A requeued job met its first node's lock](jobs-11-first-nodes-lock-ends-the-chain.md)
- [Under Slurm, SIGKILL reached only `srun`](jobs-20-sigkill-misses-slurms-ranks.md)
- [A job whose first node was set down was not requeued](jobs-22-first-node-set-down.md)
- [One killed `srun` took both copies](jobs-24-one-srun-takes-both-copies.md)
- [Under Slurm, a crash passed for SIGTERM](jobs-25-crash-passes-for-sigterm.md)
- [A node's shutdown passed for the run's end](jobs-26-shutdown-passes-for-the-end.md)
- [A power cut of Slurm's first node lost every put since the last checkpoint](jobs-28-first-node-takes-every-put.md)
- [A healthy Slurm job ended for a node that was back](jobs21-08-node-that-came-back.md)
- [A job that had lost two voters blamed a missing spare](jobs21-09-lost-quorum-blamed-on-a-machine.md)
- [A node that rebooted or was set down as a job started ended the chain](jobs31-03-a-known-loss-at-the-start.md)
- [A quick reboot of the first node left the job idle](jobs41-07-a-quick-reboot-of-the-first-node.md)
- [Two failed launches passed for one crash that repeats](jobs41-08-failed-launches-passed-for-one-crash.md)
- [A failed launch idles its job if srun's output is redirected (open)](jobs51-03-a-hidden-failed-launch.md)
- [Under Slurm, an orderly stop killed the ranks at once](launch-09-slurm-ranks-got-no-sigterm.md)
- [Two steps that started at once could crash a node's slurmd](launch-steps-that-start-at-once.md)
- [A node that rebooted ended every broker of a Slurm job](record3-01-a-rebooted-node-ended-all-brokers.md)
- [A node that was lost as a Slurm job started ended the chain](record3-03-a-node-lost-at-the-start.md)
- [A shutdown of the first node left the job idle](record3-04-shutdown-of-the-first-node.md)
- [Holders that were lost as a Slurm job stopped ended the chain](record3-holders-lost-as-a-job-stops.md)
- [A step that lacks a task idles its job, or passes for finished (open)](record4-srun-outlives-a-failed-launch.md)
- [In a heterogeneous job, sound nodes passed for lost](specs-11-heterogeneous-job.md)
- [A job that an array's task had submitted asked about the wrong job](specs-12-job-submitted-from-an-array.md)
- [Under Slurm, a drained node passed for a lost one](tools4-08-drained-node-passes-for-lost.md)
- [A chain that was given `--redecompose` did not survive a requeue](tools9-06-requeued-job-with-redecompose.md)

## The archive

- [An archiver's rank exited with 0, since one that waited in another folder passed for ended](a-rank-that-waited-elsewhere-passed-for-ended.md)
- [A Zarr store took edited areas for its old records](a-store-took-edited-areas-for-its-old-records.md)
- [A full disk crashed the compressor](archive-02-full-disk-crashes.md)
- [After an edit of units, the advised new folder failed too](archive-03-new-store-refuses-a-read.md)
- [An edit relabelled a store's earlier records](archive-05-store-is-relabelled.md)
- [A field that was not read renamed an archived field's levels](archive-06-unread-field-renames-levels.md)
- [After a restore, a month that was read whole had no mean](archive-07-backup-loses-a-month.md)
- [The monthly mean of a total kept no sum](archive-08-month-of-a-total.md)
- [A rewind left the abandoned files of a renamed input](archive-09-files-of-a-renamed-input.md)
- [`--region` was refused across a repeated column](archive-10-region-on-a-cyclic-grid.md)
- [An edit of a period dropped the totals of earlier cuts](archive-11-edit-drops-totals.md)
- [Archiver ranks took each other's old close for the end](archive-12-ranks-end-each-other.md)
- [A region got the whole globe's strays](archive-16-region-gathers-strays.md)
- [After a restore, a month vanished if one rank's cells were unchanged](archive-17-month-lost-beside-an-unchanged-rank.md)
- [Half-written chunks took the room that was freed](archive-18-scraps-fill-freed-room.md)
- [A replaced archiver woke, and cut days out of a Zarr store](archive-20-woken-rank-cuts-a-store.md)
- [After a restore, a guest's archive kept abandoned days](archive-23-guest-mixes-histories.md)
- [A replaced archiver woke, and wrote old totals](archive-27-woken-rank-spoils-totals.md)
- [A restore took back the valid days that a trial had only made again](archive-a-restore-took-the-days-that-outlived-a-rewind.md)
- [Under `run.end`, the archiver left out its last day in silence](archive-last-day-under-run-end.md)
- [Copies of the monthly totals piled up once a model had ended](archive-lead-copies-of-totals-pile-up.md)
- [A rewind took back a valid day and month of a removed input](archive21-01-a-valid-day-taken-back.md)
- [A model's input of the same name spared a removed input's abandoned files](archive21-02-a-models-input-spared-abandoned-files.md)
- [A return to a newer backup kept a trial's days](archive21-03-a-return-to-a-newer-backup.md)
- [An input that returned after a restored backup averaged abandoned days](archive21-09-an-input-returns-after-a-backup.md)
- [An attribute that a user added split a Zarr store](archive21-10-a-users-attribute-split-a-store.md)
- [A rank that froze while it took files back blocked its replacement](archive21-11-a-frozen-rank-kept-the-lock.md)
- [All ranks cut the monthly store at once](archive21-lead-all-ranks-cut-the-monthly-store.md)
- [A restored backup left a guest's valid days in `rewound/`](archive31-01-valid-days-stayed-in-rewound.md)
- [A detached archiver kept abandoned days](archive31-05-a-detached-archiver-kept-abandoned-days.md)
- [A crash failed the job just after the archiver was given checkpoints](archive31-07-a-crash-after-checkpoints-are-added.md)
- [A restore of machines that share no folder kept a guest's abandoned days](archive41-02-a-restore-of-machines-apart-kept-abandoned-days.md)
- [A forgotten start made a guest's valid days pass for abandoned](archive43-01-a-forgotten-start-moved-valid-days.md)
- [An archiver whose ranks shared no folder waited for ever](archiver-without-a-shared-folder.md)
- [Archived vectors came back unturned](clients1-17-archived-vectors-unturned.md)
- [Days were lost when the archiver changed its folder, and the job exited with 0](clients3-02-new-folder-loses-days.md)
- [Spare totals piled up on machines with a run folder each](clients40-01-spare-totals-piled-up.md)
- [A guest never found its spare totals](clients40-06-a-guests-spare-totals.md)
- [One machine's old disk took valid days out of the archive and the recording](clients40-07-one-old-disk-took-back-valid-files.md)
- [A machine's old status took back valid days, or left abandoned ones](clients40-10-an-old-status-took-back-valid-days.md)
- [A trial's abandoned days were written over a store's valid ones](clients40-11-abandoned-days-overwrote-a-store.md)
- [An edit made an archiver of several ranks lose half-written days](connectors-01-edit-loses-half-written-days.md)
- [A rewind took away the files of an input whose name extends another's](connectors-02-rewind-takes-another-inputs-files.md)
- [After a power cut, the archiver missed the whole next job](connectors-08-close-outlived-a-power-cut.md)
- [New archiver ranks lost the days that a rank over land lacked](connectors-12-land-rank-left-behind.md)
- [An edit dropped the read that an archiver rank was writing](connectors-13-edit-drops-the-last-read.md)
- [An edit did not know an archiver that had no `command`](connectors-14-archiver-started-by-hand.md)
- [One archive file had cells from before and after an edit of `areas`](connectors-15-two-weightings-in-a-file.md)
- [A guest archiver's rank over land began at time 0](connectors-16-guest-land-rank-begins-at-0.md)
- [The archiver crashed if its disk was full as it started](connectors-22-full-disk-at-the-start.md)
- [An archiver rank over land ran ahead, and a rewind then lost the month](connectors-25-land-rank-runs-ahead.md)
- [A guest archiver that has finished keeps an abandoned history](cuts21-07-finished-guest-keeps-an-abandoned-history.md)
- [An archiver refused its own files after a second edit](cuts41-04-an-archiver-refused-its-own-files.md)
- [A rewind left a gap in the archive of an added input](cuts41-05-a-rewind-skipped-an-added-inputs-reads.md)
- [A finished archive that had become read-only stopped the archiver](disks7-01-finished-archive-is-written-to.md)
- [A new archive got cells of an abandoned history](disks7-02-abandoned-cells-in-a-new-folder.md)
- [A new archive was owed days that the old one had](disks7-07-finished-days-are-owed.md)
- [A branch's archiver raised `DataLost` for a read that it was never owed](disks9-02-new-archive-owed-an-old-read.md)
- [An archiver lost days if a model's ranks ended their job far apart](disks9-05-archiver-closes-at-an-uneven-end.md)
- [An archiver with checkpoints refused its own archive](edits2-02-own-archive-refused.md)
- [A rank over land left the last days of a job half written](edits2-04-07-land-rank-stays-behind.md)
- [An archiver that was put back failed on its old drafts](edits2-06-returning-archiver.md)
- [A finished archiver kept an abandoned history](history-07-finished-archiver-keeps-an-abandoned-history.md)
- [A rewind ended a guest archiver with status 0](history-08-rewind-ends-a-guest-archiver.md)
- [A disk that another writer filled crashed the archiver](lab-02-nearly-full-disk-crashes.md)
- [A guest was told that a later job completes its last day](lab-05-guest-is-promised-a-day.md)
- [After a cancelled job, an archiver's last read counted as unwritten](lab-15-cancelled-job-bars-an-edit.md)
- [An archiver's rank over land reported a day as lost](land-rank-reports-a-false-loss.md)
- [A half-removed draft passed for a lost day](last12-draft-half-removed.md)
- [An archiver with checkpoints and a rank over land hung every later job](leads-02-archiver-over-land-hangs.md)
- [Three kinds of archive did not follow `--remask`](level-02-archives-under-a-new-coast.md)
- [An archived mean lacked the cells that dried during it](level-05-archive-lacks-dried-cells.md)
- [After a rewind, an added archiver refused its own files](operator-08-added-archiver-refuses-its-files.md)
- [An edit of units blanked a month](operator-09-units-blank-a-month.md)
- [Small files crashed the archiver on a full disk](outside-07-small-files-on-a-full-disk.md)
- [Half-written chunks used up a quota of files](outside-16-scraps-use-up-inodes.md)
- [The archiver added cm/s to m/s as it turned a vector](parts10-09-components-of-unlike-units.md)
- [Slips of the last fixes to archives and wider masks](parts10-slips-of-the-fixes-to-archives.md)
- [After a restored backup, drafts were finished with another history's values](parts3-02-drafts-of-another-history.md)
- [A branch, a copy or a rewound run with its own `--out` failed with `DataLost`](parts3-03-branch-with-its-own-folder-fails.md)
- [A second archiver wrote into the first one's default folder](parts3-05-second-archiver-spoils-the-default-folder.md)
- [Days were lost if a land rank gained sources in the job that had another `--out`](parts3-06-land-rank-gains-sources-in-a-new-folder.md)
- [The archiver took a file that was moved away for one that was never written](parts9-01-files-moved-away.md)
- [Months and days mixed two meanings of a field, or lost fields that had not changed](parts9-02-one-meaning-for-all-fields.md)
- [A rewind to a new cut lost the month's mean](parts9-04-no-totals-at-a-new-cut.md)
- [A store without `.zmetadata` was written over](public-01-store-without-its-summary.md)
- [New levels overwrote a store's depths](public-02-depths-are-overwritten.md)
- [An edit of `from` renamed earlier records](public-03-standard-name-is-overwritten.md)
- [An added field gave a series two axes of levels](public-04-added-field-renames-levels.md)
- [Two rivers' month was no mean of their days](public-12-month-of-two-rivers.md)
- [The archive of a merge had 29-hour days](reports-10-merged-days-of-29-hours.md)
- [An archiver that was away for a rewind kept the abandoned files](tools1-10-returning-archiver.md)
- [A frozen archiver's lock held up its successor](tools20-04-frozen-lock.md)
- [A job without `--monthly` left abandoned days in the month's totals](tools30-05-a-month-of-an-abandoned-history.md)
- [A detached archiver's abandoned days stayed, where machines shared no folder](tools50-02-a-detached-archivers-days-stayed-apart.md)
- [A guest's abandoned days stayed if its machine ran a plain broker](tools50-03-a-plain-broker-took-nothing-back.md)
- [An archiver that gained an input on the same cells ended the job](user-09-archiver-gains-an-input.md)

## Recording and replay

- [A `timedelta` as a timeout raised `TypeError` under `gridlink record`](a-timedelta-timeout-under-record.md)
- [A trial's frames were replayed, if it had been recorded on another machine](a-trial-on-another-machine-stayed-in-the-recording.md)
- [A replay skipped every read before an edit of the producer's period](archive-04-replay-skips-reads.md)
- [A replay gave the first job the last job's coverage](archive-19-replay-has-a-later-coverage.md)
- [A replay gave lagged reads false windows after an edit](archive21-04-false-windows-of-lagged-reads.md)
- [After a restored backup, a replay had an abandoned job's coverage and windows](archive21-05-coverage-and-windows-after-a-backup.md)
- [A rewind kept the abandoned coverage of a lagged input](archive21-08-abandoned-coverage-of-a-lagged-input.md)
- [A revocation that was cut short left a frozen recorder its open file](archive21-lead-a-revocation-cut-short.md)
- [A trial that was run twice stayed in a recording](archive31-03-a-repeated-trial-stayed-in-a-recording.md)
- [A replay crashed if the model left by sys.exit(0)](clients1-07-replay-crashes-on-exit-0.md)
- [A replay's budget counted the cells that hold a fill number](clients1-09-replay-budget-counts-fills.md)
- [In a replay has_sources was always true](clients1-10-replay-has-sources.md)
- [A replay accepted another grid, if each rank knew only its own cells](clients1-11-replay-accepts-another-grid.md)
- [A replay went by the run file of before an edit](clients1-12-replay-keeps-an-old-run-file.md)
- [A rank over land that stopped reading ended a replay early](clients13-06-a-land-rank-ended-a-replay.md)
- [A replaced rank woke, and wrote an abandoned frame into a recording](clients20-08-woken-recorder.md)
- [A recording with halos could not be replayed](clients6-01-halos-refuse-a-replay.md)
- [A replay's budget counted repeated cells twice](clients6-02-replay-counts-repeats-twice.md)
- [A replay's budget of an extreme was too small](clients6-04-replayed-budget-of-an-extreme.md)
- [A replay left out a field if one cell's cover was NaN](connectors-05-nan-cover-drops-a-field.md)
- [A get that could not be recorded had used up its read](connectors-06-get-that-is-not-recorded.md)
- [After an edit of normalize, a replay's earlier budgets were wrong](connectors-18-budgets-after-normalize-edit.md)
- [A recording mixed two runs that had the same token file](connectors-23-recording-mixes-two-runs.md)
- [A recorded model repeated a read on other cells](edits2-01-recorded-read-repeated.md)
- [One input's frames were replayed as another's](known-15-frames-of-another-input.md)
- [A power cut took a recording's frames](leads-04-power-cut-empties-a-recording.md)
- [After a restored backup and other ranks, a replay gave abandoned frames](parts3-01-replay-mixes-histories.md)
- [A replay's `has_sources` was false after an edit of `fill` with other ranks](parts3-08-replay-keeps-an-old-sourceless-mark.md)
- [A replay called turned components eastward](parts9-10-replay-renames-components.md)
- [A recorded rank without cells crashed at a repeated read](recording-01-rank-without-cells.md)
- [A replay's next_time gave a read that the run had passed over](reports-16-replay-begins-at-another-read.md)
- [Recording crashed a model whose run began late](specs-09-recording-after-a-late-begin.md)
- [A rank that never read from its producer ended a replay early](values14-03-a-rank-that-never-read-ended-a-replay.md)
- [A replay by ranks that each hold the whole grid miscounts a repeated column](values52-02-a-replay-on-whole-grid-ranks.md)

## Forcing and stand-ins

- [Now and then a job did not begin again to widen a mask](a-job-did-not-begin-again-to-widen.md)
- [A stand-in stopped for a missed value before all its ranks had joined](a-missed-value-before-all-ranks-had-joined.md)
- [A quarter of a daily total is refused for a 6-hourly output](a-part-of-a-daily-total.md)
- [A sum that CDO dated anew passes for snapshots if its input said so](a-redated-sum-of-snapshots.md)
- [A sum that CDO had divided into a mean was refused as a total](a-sum-divided-into-a-mean.md)
- [CDO's means of snapshots were held half a month late](archive-13-cdo-means-of-snapshots.md)
- [Monthly totals were put every day](archive-14-monthly-totals-put-daily.md)
- [CDO's daily sums were refused](archive-15-cdo-daily-sums.md)
- [Unlabelled monthly means came half a month early](archive-21-unlabelled-means.md)
- [A `missing_value` that marked nothing was ignored](archive-22-unheeded-missing-value.md)
- [Monthly totals were refused under a yearly cycle](archive-25-cycled-monthly-totals.md)
- [`initial` refused the producer's name for a converted field](archive-26-initial-under-the-producers-name.md)
- [The last held record was put once more](archive-28-last-record-held-too-long.md)
- [The new reading of marks refused or hid good data](archive43-02-marks-that-took-too-much.md)
- [Reads from an `initial` file had no order](clients-07-initial-reads-keep-no-order.md)
- [Ice categories were taken for rows](clients-22-categories-taken-for-rows.md)
- [Zeros over land passed in a later file](clients1-01-zeros-in-later-file.md)
- [Means of 30 days were moved onto months](clients1-02-thirty-day-means.md)
- [`--stamped` was ignored for records with bounds](clients1-03-stamped-ignored-with-bounds.md)
- [A file on other depths was accepted](clients1-04-other-levels.md)
- [Forcing was two days off in a run from year 1](clients1-05-two-days-off.md)
- [A yearly cycle mixed calendars](clients1-06-cycle-mixes-calendars.md)
- [A stand-in fails on an input that it throws away](clients1-15-discarded-input-is-planned.md)
- [Labels in the run file alone were not used](clients1-19-labels-only-in-run-file.md)
- [A replaced file gave other days](clients1-20-replaced-file.md)
- [A read from an `initial` file ignores `fill`](clients13-07-initial-ignores-fill.md)
- [Vectors of an `initial` file were turned twice](clients13-08-initial-vectors-turned-twice.md)
- [Four bugs of forcing files](clients13-forcing.md)
- [A stand-in stopped reading at its last put](clients20-07-stand-in-stops-reading.md)
- [A stand-in does not wait for a partner's next segment](clients20-11-stand-in-never-reads-again.md)
- [A short first day shifted every held mean](clients30-01-short-first-day.md)
- [A part of a month made every put a month stale](clients30-02-part-month-at-the-end.md)
- [CDO's mean of totals still passed for their sum](clients30-03-mean-of-totals-again.md)
- [The usual recipe for ERA5's daily rain was refused](clients30-04-part-total-at-an-end.md)
- [A temperature beside CDO's sums was taken for a total](clients30-06-mean-beside-a-sum.md)
- [Totals were blended after `cdo merge`](clients30-07-totals-after-a-merge.md)
- [A daily climatology was held half a day late](clients30-08-held-climatology.md)
- [A job held its last mean](clients30-09-job-held-its-last-mean.md)
- [Daily means by `ncra` were refused](clients30-12-means-by-ncra.md)
- [A mean that xarray had merged with a sum was taken for a total](clients40-03-mean-beside-a-sum.md)
- [Means that CDO had dated anew came early](clients40-04-means-dated-anew.md)
- [A sum that went into a mask made the data a total](clients50-01-a-masks-sum-made-a-total.md)
- [A stand-in failed on a map to its model's U points](clients50-02-a-map-to-u-points.md)
- [A mask from `topo` hid a mean](clients50-04-a-topo-mask-hid-a-mean.md)
- [A rewind did not count for a missed put that was ahead](clients50-05-a-miss-in-a-put-ahead.md)
- [A forcing or initial file on a square grid was transposed](clients6-03-square-file-transposed.md)
- [A climatology without bounds was half a month late](clients6-06-climatology-without-bounds-is-late.md)
- [A file on one level was put at another height](clients6-11-one-level-at-another-height.md)
- [A stand-in with checkpoints crashed once an input ended](connectors-03-stand-in-crashes-at-an-end.md)
- [Files that sufficed were refused](connectors-11-files-that-suffice.md)
- [The `initial` reads lost their place in a replay, and after a close](core2-02-03-initial-reads.md)
- [The reads of an initial file were repeated after an edit, and by a replaced life](core4-04-initial-reads-outside-the-rules.md)
- [A stand-in put a period early, and deadlocked the run](cuts21-04-stand-in-puts-early.md)
- [Missing files passed for a new frequency](known-21-missing-files-bridged.md)
- [A stand-in wanted the files of past jobs](lab-07-files-of-past-jobs.md)
- [A stand-in omitted its job's checkpoint](lab-08-stand-in-omits-the-checkpoint.md)
- [A stand-in could not follow a model whose grid was made in code](lab-09-stand-in-after-a-grid-in-code.md)
- [A climatology whose February moved in a leap year was refused](last3-02-february-of-a-leap-year.md)
- [One moving missing cell made a stand-in mask no land](parts3-04-stand-in-drops-the-land-mask.md)
- [Renaming its only reader's input let a stand-in drop values under the mask](parts3-07-renamed-input-lifts-the-mask-refusal.md)
- [A later job waited for a stand-in that had ended without joining](parts8-01-finished-stand-in-blocks-the-next-job.md)
- [A wider mask changed reads, dropped others, and spoilt a recording](parts8-02-what-a-wider-mask-disturbs.md)
- [Without a start, tidying away the oldest file shifted the forcing](parts9-05-forcing-shifts-between-jobs.md)
- [The stand-in interpolated totals](public-06-totals-were-interpolated.md)
- [Monthly totals were refused under a yearly cycle](public-07-cycled-monthly-totals.md)
- [Unlabelled monthly means came half a month early](public-08-unlabelled-means.md)
- [A daily climatology was refused for its 28 February](public-09-daily-climatology.md)
- [A climatology of snapshots was refused](public-10-climatology-of-snapshots.md)
- [A steady direction of -20 was put as 340 between records](public-11-signed-directions.md)
- [A climatology from CDO arrived half a year out of season](reports-01-climatology-out-of-season.md)
- [A mean daily cycle arrived twelve hours off](reports-02-mean-day-off.md)
- [`--stamped` moved snapshots](reports-03-stamped-moves-snapshots.md)
- [A repeated year had no daily cycle on 29 February](reports-04-leap-day-without-sun.md)
- [With run.begin, an initial file with a record for each read was refused](reports-07-initial-records-with-run-begin.md)
- [A snapshot took the time of the file's means](reports-13-snapshot-dated-by-means.md)
- [Ice cover with flags for land was held](reports-14-ice-cover-held.md)
- [A clock with no colon was taken for a time zone](reports-15-clock-taken-for-zone.md)
- [A rewind let a mask widen under reads that were in the way](rewind-hides-reads-from-a-widening.md)
- [A rewind did not widen a stand-in's mask after an earlier miss](standins41-03-a-rewind-after-an-earlier-miss.md)
- [`--redecompose` skipped a put whose values the mask had hidden](standins41-04-other-ranks-skipped-missed-values.md)
- [A stand-in lacked the grids on which its model only read](standins41-05-06-grids-on-which-a-model-only-read.md)
- [A forcing file that was named as the grid lost values silently](standins41-07-a-named-forcing-grid-dropped-values.md)
- [A float32 mark missed the integer that it was rounded from](standins41-08-a-float-mark-on-large-integers.md)
- [A branch from before a missed record stopped at it again](standins41-09-a-branch-misses-the-record-again.md)
- [`--redecompose` skipped a missed put that the files no longer covered](standins42-01-later-files-skip-a-missed-put.md)
- [A threshold hid the data's sum](standins51-01-a-threshold-hid-a-sum.md)
- [Snapshots that xarray had added were taken for CDO's means](standins51-02-snapshots-added-by-xarray.md)
- [Means that xarray had interpolated were still taken for means](standins51-03-timselmean-and-then-xarray.md)
- [A quarter of a daily total was interpolated](standins51-04-a-divided-total-was-interpolated.md)
- [A whole total was put four times, beside one that was divided](standins51-05-a-whole-total-beside-a-divided-one.md)
- [Snapshots in metres were refused beside `timselsum`](standins51-06-snapshots-beside-timselsum.md)
- [A missed record that was corrected in part was skipped (partly open)](standins51-07-a-record-corrected-in-part.md)
- [A stand-in's miss in one output hid a miss in another](standins51-07b-two-misses-share-a-note.md)
- [Three guesses from CDO's history were undone](standins52-guesses-that-were-undone.md)
- [Totals are interpolated as the second factor after their own mask](standins53-01-totals-after-their-own-mask.md)
- [A mask of wet days passed for the weights of a mean](standins53-02-a-mask-passed-for-weights.md)
- [An older sum behind a mask makes a temperature a total](standins53-03-a-masks-older-sum.md)
- [A stand-in could not rejoin with other fields, files or readers](user-01-stand-in-locked-out.md)
- [A stand-in's later jobs dropped values under the first job's mask](user-02-stand-in-drops-values.md)
- [A model that took over from a stand-in was treated as one](user-05-model-after-a-stand-in.md)
- [An `initial` file of currents at rest was refused](values14-01-initial-vectors-at-rest-refused.md)
- [A held record was refused where a forecast's spacing grows](values2-02-held-record.md)
- [A forecast's initial time overruled the time axis](values2-06-reference-time.md)
- [A CDO climatology of snapshots was half a month late](values2-07-climatology-of-snapshots.md)
- [A forecast with a file for each record was refused](values2-08-file-for-each-record.md)
- [A stand-in whose vectors name an angle could not resume](values2-10-stand-in-with-an-angle-cannot-resume.md)
- [Frozen lakes passed for zeros over land](values2-frozen-lakes.md)
- [Seasons from `cdo yseasmean` were a month late or more](values2-seasons-from-cdo.md)
- [A mean in CDO's history shifted snapshots](values21-01-side-operand-in-the-history.md)
- [A flux in watts was taken for a total](values21-02-watts-taken-for-a-total.md)
- [A later job held its first mean](values21-03-later-job-held-its-first-mean.md)
- [CDO's mean of totals was put as their sum](values21-07-mean-of-totals.md)
- [A climatology of two years or two days was half a cycle off](values3-01-climatology-of-two-cycles.md)
- [A held record was refused where the spacing grew to a day](values3-02-record-held-for-a-day.md)
- [A later job put zeros over land](values3-04-next-job-puts-zeros.md)
- [A climatology of one year was half a month late](values3-05-climatology-of-one-year.md)
- [A daily climatology was refused, with advice that failed](values3-08-daily-climatology.md)
- [Seasons of snapshots in a file each were late](values3-09-split-seasons.md)
- [Held daily means of output from 01:00 were refused](values31-05-first-day-from-0100.md)
- [True monthly totals were taken for means](values31-06-true-totals-refused.md)
- [A month's count was put every day](values31-07-total-with-no-units.md)
- [A mean of totals passes as a merge's later variable](values31-08-mean-of-totals-in-a-merge.md)
- [A stand-in's eastward winds were turned](values4-04-eastward-winds-in-expressions.md)
- [Snapshots were refused as means, for CDO's history](values41-03-snapshots-refused-as-means.md)
- [Means that were dated anew came early if each had its file](values41-06-means-one-to-a-file.md)
- [Snapshots that CDO had masked were refused as means](values43-03-cdo-history-with-a-mask.md)
- [Eastward winds were still turned for a wind stress](values5-01-eastward-winds-in-a-stress.md)
- [Snapshots were taken for means](values5-02-snapshots-taken-for-means.md)
- [A climatology of weekly snapshots was twelve days late](values7-04-climatology-of-weekly-snapshots.md)
- [A held record of an 8-day product was refused each January](values7-05-held-eight-day-record.md)
- [A rank read ahead of a mask that was about to widen](values7-06-reads-ahead-of-a-wider-mask.md)

## OASIS models

- [A Fortran `STOP` left half-new restart files](clients20-01-stop-leaves-half-new-files.md)
- [Under `gridlink run`, an OASIS model waited for ever](clients20-02-hung-partner.md)
- [A finished OASIS model was run a second time](clients20-03-finished-model-run-twice.md)
- [Under Slurm, only ranks with cells had seats](clients20-04-seats-for-coupling-ranks.md)
- [The rehearsal ignored Slurm's layout](clients20-05-rehearsal-ignores-slurm.md)
- [A viewer that stayed withheld the restart files](clients20-06-staying-viewer-withholds-files.md)
- [An OASIS job asked for a next one, which was refused](clients20-09-oasis-job-asks-for-next.md)
- [Replaying an OASIS model blamed its namcouple](clients20-10-oasis-replay.md)
- [`TR` normalizations corrected areas that OASIS leaves](clients30-05-true-areas-overcorrected.md)
- [An OASIS job stopped before its guest had met the end](jobs41-04-an-oasis-job-stopped-before-its-guest-closed.md)
- [oasis/01: a model fails after `MPI_Finalize`, and the restart files are new](oasis-01-failure-after-finalize.md)
- [Computed weights differ from OASIS's in some cells](oasis-02-weights-differ.md)
- [A job that withheld its restart files exited with 0](oasis-03-early-end-and-write-restart.md)
- [Two entries with one restart variable kept the earlier put](oasis-04-restart-variable-of-two-entries.md)
- [A model's grid replaced the user's masks](psmile-01-grid-files-overwritten.md)
- [A restart file went to another model's folder](psmile-02-restart-file-in-another-folder.md)
- [An associate name for a section moved the wrong cells](psmile-03-associate-moves-wrong-cells.md)
- [An OASIS model that aborted with the code 0 counted as finished](psmile-04-abort-with-0-counts-as-finished.md)
- [The last rank's copy of a whole grid replaced the root's](psmile-05-last-ranks-grid-stands.md)
- [Corners past a pole spoiled `SCRIPR CONSERV` everywhere](psmile-06-corners-past-a-pole.md)
- [`SCRIPR`'s bins were ignored](psmile-07-bins-ignored.md)
- [`BILINEAR` blended a region's east and west edges](psmile-08-seam-across-a-region.md)
- [A map under its older name was passed over](psmile-09-older-map-name.md)
- [A rank that was left out of the coupling hung the job](psmile-10-left-out-rank-counts.md)
- [`CONSERV` added up two different fields](psmile-11-conserv-mixes-sums.md)
- [Some ways of typing `LAG` meant the opposite here](psmile-12-lag-read-otherwise.md)
- [`areas = "model"` left out `areas.nc`](psmile-13-areas-nc-left-out.md)
- [`OUTPUT` and `INPUT` ended a job that stepped over a time](psmile-14-output-steps-over.md)
- [An uncoupled component's calls ended the job](psmile-15-uncoupled-calls.md)
- [Undoing a replacement overwrote files that were copied in since](psmile-16-undo-overwrites-brought-files.md)
- [`LOCCUNIF` gave half of a river to a repeated column](psmile-17-river-to-repeated-column.md)
- [`oasis_def_var` on a rank that does not couple ended the job](psmile-18-def-var-on-idle-rank.md)
- [`INPUT` read the first of two records with one time](psmile-19-input-time-twice.md)
- [A model that failed through `oasis_terminate` could not restart](psmile-20-terminate-detaches-a-failing-model.md)
- [`SCRIPR` weights differ from OASIS3-MCT's (open)](scripr-differs.md)
- [`SCRIPR`'s fill ignored the bins](values21-04-fill-ignored-the-bins.md)
- [`SCRIPR CONSERV` left holes at a pole](values51-01-a-corner-short-of-a-pole.md)
- [`SCRIPR CONSERV` doubled the flux round a pole](values52-01-a-pole-on-a-rounded-edge.md)

## The viewer and status

- [After a restore, a viewer that stayed failed every job](a-restore-under-a-viewer-that-stays.md)
- [The viewer's mean counted filled cells, but not their area](connectors-19-viewer-mean-above-the-maximum.md)
- [`gridlink report` took damaged files as they were](k26-damaged-report-files.md)
- [Status showed two copies of a step that had one](known-08-unseen-rot.md)
- [A starved broker was now and then never named](known-59-a-starved-broker-is-acquitted.md)
- [Status blamed a model for a full disk](lab-10-full-disk-blamed-on-a-model.md)
- [A viewer of the run file that stays bars the next job](lab-11-a-staying-viewer-bars-the-next-job.md)
- [Status froze the model time of a component that only reads](leads-14-readers-model-time.md)
- [`status` said "Nobody is held up" while a new run waited for a machine](tools30-status-hides-the-awaited-machine.md)
- [A detached viewer ended the run, and every later job](user-03-detached-viewer-ended-the-run.md)
- [A regional viewer that gained an input ended the job](user-07-viewer-gains-an-input.md)
- [The viewer was refused its copy of a westward column](values10-06-viewer-refuses-one-column.md)
- [The viewer's area mean of 350 and 10 degrees was 180](values43-04-viewers-mean-of-directions.md)
- [After a rewind the viewer showed the abandoned history as live](viewer-01-abandoned-snapshots.md)
- [The page showed a rewound run as finished](viewer-01-rewound-run-passes-for-finished.md)
- [A component's page did not tell of the crash that ended it](viewer-02-failure-passes-for-a-stop.md)
- [The viewer's numbers ran into their units, and lost their differences](viewer-02-misleading-numbers.md)
- [The viewer logged a new job as losses, and ringed a cell that had recovered](viewer-03-false-losses-and-rings.md)
- [Recovering together left the page on abandoned values](viewer-03-page-stays-on-abandoned-values.md)
- [A dropped field takes all of a staying viewer's snapshots with it](viewer-04-a-dropped-field-takes-all-snapshots.md)
- [A frozen model's card says that it runs at its old speed](viewer-05-a-frozen-model-keeps-its-speed.md)
- [A mean of three monthly puts reads as one of two months](viewer-06-three-months-read-as-two.md)

## Security

- [guards21/02: a link in the run's folder kept a job from stopping](guards21-02-a-link-kept-a-job-from-stopping.md)
- [guards21/04: a neighbour's nested brackets crashed `up`](guards21-04-a-neighbours-nested-manifest.md)
- [The token went to whatever listened at a dead broker's port](known-46-the-token-goes-to-a-stranger.md)
- [Two runs with one token and one etcd became one run](launch-08-two-runs-in-one-etcd.md)
- [Another user could block `up` and `down`](leads-12-readable-locks.md)
- [outside/01: the viewer's page sent the token to whoever took its port](outside-01-the-page-sends-the-token.md)
- [outside/02: a run adopted another user's folder and token](outside-02-another-users-folder.md)
- [outside/03: a linked data folder was open to all](outside-03-linked-data-folders.md)
- [outside/04: one call without the token froze a broker](outside-04-a-stranger-freezes-a-broker.md)
- [outside/06: mpirun was sent to a folder that another user could make first](outside-06-mpirun-s-folder.md)
- [outside/08: a neighbour's named pipe hung `up`](outside-08-a-neighbours-manifest.md)
- [An edit made the saved fields readable by all](outside-11-edit-opens-saved-fields.md)
- [outside/13: a listener at a dead seed's port got in once the seed was back](outside-13-a-held-call-is-relayed.md)
- [outside/14: a rank never closed a caller that did not greet it](outside-14-a-silent-caller-of-a-rank.md)
- [A recording's label showed every component's env](recording-label-holds-env.md)
- [The viewer's key was written to logs that others can read](specs-08-viewers-key-is-logged.md)
- [A branch replaced an empty private folder with one that all could read](tools20-10-branch-opens-a-private-folder.md)

## What earlier releases stored

- [The upgrade changed `cell_area` in mid-series](archive21-06-an-upgrade-changed-the-areas.md)
- [An edit of `ranks` barred the recount of days that 0.6.0 wrote](archive21-07-an-edit-of-ranks-barred-the-recount.md)
- [A rewind took a valid day out of an archive of 0.5.0](archive31-06-a-rewind-took-a-valid-day-of-0-5-0.md)
- [Commands waited for brokers of another release that were still starting](archive31-lead-starting-brokers-of-another-release.md)
- [After the upgrade, one old disk turns a guest away from its archive (partly open)](archive43-06-an-old-disk-after-the-upgrade.md)
- [A half-made read gets both weights if no shard has a plan](changeover-04-no-stored-plan.md)
- [A map that is now refused cannot be mended without a shared folder](changeover-08-refused-map-without-a-shared-folder.md)
- [A merge's parts change over at different reads](changeover-09-parts-of-a-merge.md)
- [The upgrade stopped a sound chain with a `"hold"` reader](cuts21-10-upgrade-stops-a-sound-chain.md)
- [A run that 0.6.0 had left in `archive31/07`'s state named no way out](cuts41-lead-a-run-that-0-6-0-left-stuck.md)
- [After an upgrade, a producer with a read-only run folder could not join](edits10-03-read-only-folder-after-an-upgrade.md)
- [A chain keeps the weights of 0.4.0 in every job](edits10-04-chain-keeps-old-weights.md)
- [An edit after a power cut under 0.4.0 gave reads a second value](edits14-02-edit-after-a-power-cut-of-0-4-0.md)
- [An edit after a job of 0.4.0 failed the archiver](edits2-05-drafts-without-a-header.md)
- [A run of 0.3.0 was rewound to t=0](experiments-12-unknown-cut-is-the-beginning.md)
- [A run keeps a grid that 0.4.0 misread](k16-a-misread-grid-stays.md)
- [The upgrade changed over to weights that lose a total](k69-upgrade-loses-totals.md)
- [The last day of 0.4.0's rank over land had no totals](last11-03-a-land-rank-s-last-day-had-no-totals.md)
- [An edit stranded a run that had gone on with its plan of 0.4.0](last3-01-edit-strands-an-old-plan.md)
- [A backup that was made across two jobs of 0.6.0 could not go on (partly open)](links43-02-a-backup-of-0-6-0-across-jobs.md)
- [After the upgrade from 0.5.0, no consumer with `strays` could join](operator-12-upgrade-refuses-strays.md)
- [A gain was taken while only some ranks had made a read](stored-01-gain-within-a-read.md)
- [Without a shared folder, a total that was gained through CDO's map skipped reads](stored-02-total-through-cdo-skips-reads.md)
- [A shard that 0.4.0 never planned takes today's weights alone](stored-03-shard-that-0-4-0-never-planned.md)
- [A run of 0.4.0 could not take the brackets that its error advised](stored-units-brackets-refused.md)
- [0.3.0 hung on a run that 0.4.0 had only rewound](tools1-13-rewind-keeps-the-old-format.md)
- [The archiver kept a wrong factor of 0.4.0](tools4-05-wrong-factor-of-saved-steps.md)
- [An edit by 0.4.0 just before the upgrade lost cells](tools4-06-edit-by-0-4-0-before-an-upgrade.md)
- [A gain stranded an input that 0.4.0 had planned](tools4-07-gain-strands-an-excused-input.md)
- [The upgrade changed reads that a model had to repeat](tools9-09-upgrade-changes-a-replay.md)
- [An edit after the upgrade changed reads that a model had to repeat](values10-01-edit-corrects-a-replay.md)
- [An upgrade lost the saved steps of a filled map](values2-01-upgrade-loses-saved-steps.md)
- [An upgrade stranded edges a little past a turn](values2-11-upgrade-strands-edges-past-a-turn.md)
- [A repeated get between puts changed at the upgrade](values41-01-between-at-the-upgrade.md)
- [Totals changed at an upgrade with no word](values5-10-totals-change-at-an-upgrade.md)
- [A run of 0.4.0 with unlike halo copies could not go on](values7-02-run-with-halo-copies-is-refused.md)
- [A trial under 0.6.0 recorded a job that the run had made without recording](a-trial-of-0-6-0-recorded-a-job-that-the-run-had-not.md)

## Tests

- [A simulated rank waited for detached peers](a-simulated-rank-waited-for-detached-peers.md)
- [A test stopped the run before its archiver had joined](a-test-stopped-the-run-before-its-archiver-had-joined.md)
- [The oracle of combinations did not allow for a rounding in kelvin](combination-550542-rounding-in-kelvin.md)
- [A full-size chaos run was called hung](k57-chaos-run-called-hung.md)
- [Links that tests had left open hung `mpirun`](links-that-tests-left-open-hung-mpirun.md)
- [Property tests drew other examples in each run](property-tests-drew-other-examples-in-each-run.md)
- [The simulator's referee asked again for a read that no rewind had forgotten](simulator-47000153-referee-asked-for-a-held-read-again.md)
- [The simulator rotted both holders' disks in a move, and demanded success](simulator-rotted-both-disks-in-a-move.md)
- [Tests killed a process that might be gone](tests-killed-a-process-that-might-be-gone.md)
- [Two tests had to strike before a learner got its vote](tests-that-must-strike-before-a-learner-votes.md)
- [Two tests that raced](tests-that-raced.md)
- [Two ranks' lines ran together in a test](two-ranks-lines-ran-together-in-a-test.md)
