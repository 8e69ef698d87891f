# The journal

Each entry records one design decision, measurement or check: the problem, the options with their numbers, the wrong
guesses, and the choice. An entry tells of its own time, so later ones may have replaced it. [The manual](../README.md#documentation)
describes today's system.

[bugs/](bugs/README.md) has a note on each bug, by feature. [paths/](#designs-that-were-not-kept) has the code of designs that were not kept.

## Twelve decisions that explain the system

Read these first, in this order. The sections below list every entry, by subject.

| Entry | Decision |
| --- | --- |
| [The M-by-N schedule](schedule.md) | Ranks trade regridded fields with no root, and the bits do not depend on the decomposition |
| [How a piece gets onto two brokers, and stays there](replication.md) | A put returns only when two brokers have the piece, and nobody sees it earlier |
| [Rebuilding the step](the-step.md) | The far holder answers the rank, and the rank commits at the near one through shared memory |
| [A usual put or get in one native call](native-calls.md) | Python serves a call once, and then C makes the like of it |
| [Writing a put in a job without a sync](rings.md) | A job's end kills processes and not kernels, so a put is written on two machines and not synced |
| [Horizons in place of digests](horizons-in-place-of-digests.md) | The disks record how far each reader may have read, and not what each producer put |
| [Nothing final rests on unsynced puts](nothing-final-on-unsynced-puts.md) | A checkpoint, a detach and a close wait until their steps are on two disks |
| [The edge of a restart](the-edge-of-a-restart.md) | After a crash, new puts are withheld until each rank has vouched for its old ones |
| [Cuts: rewinding, branching and editing](cuts.md) | The brokers keep just enough to take the whole run back to a common checkpoint |
| [Naming the cause of a wait](waits.md) | The coordinator finds the root of a wait by a survey, which costs nothing in a healthy step |
| [One policy for supervision](one-policy.md) | The coordinator decides every restart by one table, and launchers only carry that out |
| [The simulator](simulator.md) | The brokers' and ranks' own code meets thousands of faults, each repeatable from a seed |

## The step

- [How a piece gets onto two brokers, and stays there](replication.md)
- [Rebuilding the step](the-step.md)
- [Three ways to win back the step](three-designs-of-the-step.md)
- [The rank's side of the usual step](the-usual-get.md)
- [One commit for both gets](one-commit-for-gets.md)
- [Answering ranks on native threads](native-lines.md)
- [The rules that native lines must keep](rules-for-lines.md)
- [Bundles on a native thread](the-courier.md)
- [A usual put or get in one native call](native-calls.md)
- [Native puts that do not wait](puts-in-flight.md)
- [A get with no round trip](reads-that-far-expects.md)
- [The brokers' side of a step: large bundles, standing pulls, and batches](the-flow-of-a-shard.md)
- [When a cursor is sent](cursors.md)
- [One block layout and one kernel](kernels.md)
- [How a direction is blended](directions.md)
- [Rows before their piece](rows-before-their-piece.md)
- [The cases beside the usual one](wide-cases.md)
- [A rank's direct inputs share its connections](shared-connections.md)
- [Packets with 128 ranks behind a broker](packets-on-large-nodes.md)
- [Checkpoints off the models' path](checkpoints-off-the-path.md)
- [What a checkpoint waits for, and what a restart does](writing-ahead.md)

## Calls, waits and reads

- [Naming the cause of a wait](waits.md)
- [A wait outlasts a poll](polls.md)
- [Signal handlers run only where a call waits](handlers-at-waits.md)
- [A read in doubt is offered again, with a mark](reads-in-doubt.md)
- [A first get never passes `next_time`](a-first-get-begins-at-next-time.md)
- [A get sets only a mask that is the array's own](masks-in-out.md)
- [What a close means under a supervisor](closes.md)
- [Only a detach ends a subscription](only-a-detach-ends-a-subscription.md)
- [What a rank keeps, and for how long it counts](what-a-rank-keeps.md)
- [Bindings: a library compiled on first use](bindings.md)
- [A library in OASIS's place](oasis.md)
- [`lost` counts only time without progress](waits-that-advance.md)

## Storage

- [A holder's disk as a log](holders-log.md)
- [Noticing another version of a step that a power cut took](digests-on-disk.md)
- [Horizons in place of digests](horizons-in-place-of-digests.md)
- [What a get must wait for, when its reader has set nothing](the-default-reader.md)
- [Nothing final rests on unsynced puts](nothing-final-on-unsynced-puts.md)
- [Writing a put in a job without a sync](rings.md)
- [Bases: writing over a log of puts without a sync](bases.md)
- [What a job adds to the step](what-a-job-adds.md)
- [Searching for spent files](searching-for-spent-files.md)
- [A memory budget that follows the machine](short-memory.md)
- [An error from the file system proves nothing](file-system-errors.md)
- [Run identity](run-identity.md)
- [Sealed folders, and the list of starts](sealed-folders.md)
- [Restored disks, and machines that have not come](restored-disks.md)
- [Taking over a disk whose broker may still run](taking-over-a-disk.md)

## Failures

- [Holders that are away](absent-holders.md)
- [When a copy may be given up](giving-up-a-copy.md)
- [Copying a backlog behind the puts](copying-a-backlog.md)
- [Slow machines, and quick recovery](slow-machines.md)
- [A shard that is chased round the cluster](a-shard-that-is-chased.md)
- [A rank that cannot reach a holder](rank-detours.md)
- [Jobs that lose more than one spare covers](lost-nodes.md)
- [Recovering together](recovering-together.md)
- [The edge of a restart](the-edge-of-a-restart.md)
- [Two more wrong answers that nothing can tell from right use](losses-that-nothing-can-tell.md)
- [A cut holds the puts that earlier gets need](a-cut-holds-the-puts-it-needs.md)
- [In a run that rewinds by itself, nothing after the last cut is final](nothing-after-the-cut-is-final.md)

## The coordinator

- [The coordinator's store](etcd.md)
- [Who gets which records, and what the seeds do at a start](records.md)
- [Records that have gone back](old-records.md)
- [Rebuilding the coordinator's records](rebuilding-the-records.md)
- [Voters that are not the seeds](moving-voters.md)
- [What supervisors say of ranks goes only to their holders](ended-lives-by-shard.md)
- [A long survey no longer silences the coordinator](long-surveys.md)
- [One way to move a voter's seat](one-way-to-move-a-seat.md)

## Launching and security

- [Starting, finding and stopping brokers](launching.md)
- [What each exit status rests on](exit-statuses.md)
- [Heterogeneous Slurm jobs](heterogeneous-jobs.md)
- [Months, and jobs that end at a cut](months-and-chains.md)
- [A rank loads its modules from one file](module-cache.md)
- [Keeping the token from a stranger's listener](the-token.md)
- [TLS](tls.md)
- [For durability, a scheduler's job is one machine](a-job-is-one-machine.md)
- [A launched rank is running, finished or missing](running-finished-or-missing.md)
- [Finished is a record](finished-is-a-record.md)
- [What the viewer says of a job's end, and whom it blames](how-a-job-ended.md)
- [One policy for supervision](one-policy.md)
- [Slurm under the policy](slurm-under-the-policy.md)
- [Ranks that join before their broker](ranks-before-their-broker.md)

## Schedules and scale

- [The M-by-N schedule](schedule.md)
- [The dense exchange on slow machines](dense-exchange.md)
- [The set-up of a dense schedule](dense-set-up.md)
- [Two hops for dense schedules](two-hops.md)
- [The viewer's broker, and planning at a thousand machines](deputies.md)
- [A large node plans on several cores](planning-on-many-cores.md)
- [One rank reads a large grid, and the others map it](mapped-grids.md)
- [A broker keeps only its own rows of a map](maps-in-batches.md)
- [No rank or broker holds the whole grid](no-rank-holds-the-grid.md)
- [A shard has few partners, whatever its inputs' options](few-partners.md)
- [Work that plans repeated](work-that-plans-repeated.md)
- [The limits of scale, on one host](limits-on-one-host.md)
- [What broke on the way to a thousand brokers](scale.md)
- [Starting and ending a thousand machines](starting-and-ending.md)
- [Quiet machines, checkpoints and the start](quiet.md)

## Grids and regridding

- [Reading grid files without guessing](grid-files.md)
- [Reduced grids, and cells that count twice](reduced-grids.md)
- [Edges that differ by single precision](single-precision-edges.md)
- [Conservative weights](weights.md)
- [Bilinear, nearest and second order on any grid](regridding-methods.md)
- [Patch recovery, and rivers](patch-and-rivers.md)
- [Integrals over a whole grid: `conserve` and `budget`](global-integrals.md)
- [What `patch`, `conserve`, `spread` and `between` cost](cost-of-the-methods.md)
- [What a field is](what-a-field-is.md)
- [A total is never lost unless the run file says so](stating-strays.md)
- [A mean stays within its sources' range](bounded-means.md)
- [Other levels](other-levels.md)
- [Stations](stations.md)

## The run file and its edits

- [Checking the run file](run-file.md)
- [A setting is obeyed or refused](ignored-settings.md)
- [Coupling without code](coupling-without-code.md)
- [Reads between puts](between-puts.md)
- [Ensembles](ensembles.md)
- [Checkpoints without a rank that has left](ranks-that-leave.md)
- [Cuts: rewinding, branching and editing](cuts.md)
- [Resuming on another decomposition](redecomposing.md)
- [What an edit may do](what-an-edit-may-do.md)
- [One rule for edits](one-rule-for-edits.md)

## Archives and forcing

- [One dataset from many ranks, with no gatherer](archive.md)
- [An archive's draft is scratch](drafts-are-scratch.md)
- [No archive file waits for a rank without sources](ranks-without-sources.md)
- [A live field, and smaller archives](the-analyst.md)
- [Dates in messages, and whose a file is](logbook.md)
- [What forcing files and labelled arrays say about themselves](what-files-say.md)
- [Ask about forcing dates, do not guess](asking-about-dates.md)
- [The forcing fixes on real files](forcing-on-real-files.md)
- [Fencing a replaced rank out of an archive or a recording](fencing-files.md)
- [One manifest for archives and recordings](the-manifest.md)
- [Asking about stale labels](asking-about-stale-labels.md)
- [A stand-in checks its whole job first](checking-a-stand-ins-whole-job.md)
- [A replay's budget on a grid that repeats cells](replayed-budgets.md)

## Earlier releases

- [Opening what an earlier release stored](stored-formats.md)
- [One door for earlier releases](one-door.md)
- [What a resumed run does when its weights or grids were wrong](weights-of-an-earlier-release.md)
- [Old grids, second-order maps and inferred cells](old-grids-and-what-files-leave-out.md)
- [No rank joins while a mean would lack a new mask's cells](reopened-means-of-0-6-0.md)
- [The layout: what moved, and what could not](layout.md)

## Measurements

- [Measuring overhead](measuring-overhead.md)
- [Measuring overhead with models that work](overhead.md)
- [Where an exchange's time goes](exchange-speed.md)
- [Where the step goes](where-the-step-goes.md)
- [The step's seven misses](the-seven-misses.md)
- [What the fixes after 0.4.0 cost](cost-of-the-fixes.md)
- [What the fixes of guests, directions and slow disks cost](cost-of-the-later-fixes.md)
- [The size of the source](size-of-the-source.md)
- [The step's figures](step-figures.md)
- [Each target of the step, and what was tried for it](the-steps-targets.md)
- [The new step on separate machines](separate-machines.md)
- [Overhead on separate machines](overhead-on-separate-machines.md)
- [Dense and `bilinear` runs on 300 machines](three-hundred-machines.md)
- [The large demo on 500 machines, in place of 1,000](a-thousand-machines.md)
- [Where the time goes](where-the-time-goes.md)

## Checks

- [The simulator](simulator.md)
- [Fuzzing](fuzzing.md)
- [The test suite: folders, ports and time](the-test-suite.md)
- [A manual that is understood at the first reading](the-manual.md)
- [Tests that fail by chance](tests-that-fail-by-chance.md)
- [Checking the promises after the new step](promises.md), with [its patch](record-check.patch)
- [The promises on separate machines, and 150,000 seeds](promises-on-separate-machines.md)
- [The full-size checks of 0.5.0](full-size-checks.md)
- [What Gridlink assumes of other systems](other-peoples-formats.md)
- [Second readings of changed tests](second-readings.md), and [those of 0.8.0, by feature](second-readings/)
- [The last check of 0.6.0](the-last-check.md), and [the check of 0.8.0's promises](the-check-of-0.8.0.md)
- [The testers' scripts on 0.8.0](scripts-on-the-release.md)

## Designs that were not kept

| Patch | Its entry |
| --- | --- |
| [a-copy-known-by-its-contents](paths/a-copy-known-by-its-contents.patch) | [A copied experiment is refused its own copy of the archive](bugs/tools50-01-a-copy-was-refused-its-own-archive.md) |
| [a-crew-for-large-bundles](paths/a-crew-for-large-bundles.patch) | [The brokers' side of a step](the-flow-of-a-shard.md) |
| [a-deadlock-that-is-a-timeout](paths/a-deadlock-that-is-a-timeout.patch) | [Polls ended a healthy run with `Deadlock`](bugs/guards21-01-false-deadlock-of-polls.md) |
| [a-failed-launch-read-from-the-log](paths/a-failed-launch-read-from-the-log.patch) | [A step that lacks a task idles its job](bugs/record4-srun-outlives-a-failed-launch.md) |
| [a-first-start-says-so](paths/a-first-start-says-so.patch) | [New seeds began a new run beside the old one's holders](bugs/failures-07-new-run-beside-the-old.md) |
| [a-get-waits-for-the-last-receipt](paths/a-get-waits-for-the-last-receipt.patch) | [Two reads come again after a power cut](bugs/two-reads-come-again-after-a-power-cut.md) |
| [a-link-shows-the-writer-deleted](paths/a-link-shows-the-writer-deleted.patch) | [A branch of a control that had just been moved took its valid days](bugs/archive41-01-a-branch-of-a-moved-control.md) |
| [a-lone-sum-may-be-the-datas](paths/a-lone-sum-may-be-the-datas.patch) | [Totals are interpolated as the second factor after their own mask](bugs/standins53-01-totals-after-their-own-mask.md) |
| [a-rank-left-behind-must-finish-too](paths/a-rank-left-behind-must-finish-too.patch) | [A crash elsewhere ends a detached rank's last work, and the job gives 0](bugs/cuts52-02-a-crash-elsewhere-ends-a-leavers-last-work.md) |
| [a-replayed-rank-counts-as-recorded](paths/a-replayed-rank-counts-as-recorded.patch) | [A budget beside a halo](bugs/methods-05-budget-beside-a-halo.md) |
| [a-ring-ends-at-a-turn](paths/a-ring-ends-at-a-turn.patch) | [Edges past a turn](bugs/values2-11-upgrade-strands-edges-past-a-turn.md) |
| [back-to-the-plan-of-0-4-0](paths/back-to-the-plan-of-0-4-0.patch) | [Weights that lose a total](bugs/k69-upgrade-loses-totals.md) |
| [code-pieces](paths/code-pieces.patch) | [The new step on separate machines](separate-machines.md) |
| [corners-change-with-a-remask](paths/corners-change-with-a-remask.patch) | [A grid that 0.4.0 misread](bugs/k16-a-misread-grid-stays.md) |
| [counts-held-to-the-cells](paths/counts-held-to-the-cells.patch) | [An xarray field passed upside down](bugs/clients9-03-upside-down-on-two-ranks.md) |
| [credit-for-a-read-in-doubt](paths/credit-for-a-read-in-doubt.patch) | [A read in doubt is offered again, with a mark](reads-in-doubt.md) |
| [credit-only-by-receipts](paths/credit-only-by-receipts.patch) | [A close dropped unread steps, though no put followed it](bugs/known-01-a-close-drops-steps-with-no-put.md) |
| [directions-by-nearest](paths/directions-by-nearest.patch) | [Maps and means blend directions](bugs/public-13-directions-were-blended.md) |
| [directions-refused-by-the-plan](paths/directions-refused-by-the-plan.patch) | [Maps and means blend directions](bugs/public-13-directions-were-blended.md) |
| [drafts](paths/drafts.patch) | [Two hops for dense schedules](two-hops.md) |
| [far-copy-at-a-consumer](paths/far-copy-at-a-consumer.patch) | [The new step on separate machines](separate-machines.md) |
| [fine-copies-as-given](paths/fine-copies-as-given.patch) | [Edges that differ by single precision](single-precision-edges.md) |
| [fold-once](paths/fold-once.patch) | [Rebuilding the step](the-step.md) |
| [four-trials-in-the-brokers](paths/four-trials-in-the-brokers.patch) | [A get with no round trip](reads-that-far-expects.md) |
| [frames-encoded-once](paths/frames-encoded-once.patch) | [The rank's side of the usual step](the-usual-get.md) |
| [frames-over-out](paths/frames-over-out.patch) | [The rank's side of the usual step](the-usual-get.md) |
| [fused-put-and-get](paths/fused-put-and-get.patch) | [Rebuilding the step](the-step.md) |
| [layers-column-by-column](paths/layers-column-by-column.patch) | [Other levels](other-levels.md) |
| [likeliest-laggard](paths/likeliest-laggard.patch) | [Where the step goes](where-the-step-goes.md) |
| [more-guesses-from-cdos-history](paths/more-guesses-from-cdos-history.patch) | [Three guesses from CDO's history were undone](bugs/standins52-guesses-that-were-undone.md) |
| [more-time-for-a-broker-that-keeps-coming-back](paths/more-time-for-a-broker-that-keeps-coming-back.patch) | [A shard keeps returning to a saturated link](bugs/a-shard-keeps-returning-to-a-saturated-link.md) |
| [no-return-to-an-unsteady-broker](paths/no-return-to-an-unsteady-broker.patch) | [A shard keeps returning to a machine whose link is saturated](bugs/a-shard-keeps-returning-to-a-saturated-link.md) |
| [note-beside-a-moved-folder](paths/note-beside-a-moved-folder.patch) | [A backup from just after a move](bugs/clients40-09-a-backup-from-just-after-a-move.md) |
| [oasis-ablations](paths/oasis-ablations.patch) | [A library in OASIS's place](oasis.md) |
| [oasis-lone-plane](paths/oasis-lone-plane.patch) | [A library in OASIS's place](oasis.md) |
| [oasis-no-brokers](paths/oasis-no-brokers.patch) | [A library in OASIS's place](oasis.md) |
| [oasis-reader-multiplies](paths/oasis-reader-multiplies.patch) | [A library in OASIS's place](oasis.md) |
| [one-mask-for-all-views](paths/one-mask-for-all-views.patch) | [A view of an array with no mask](bugs/core8-04-view-of-an-unmasked-array.md) |
| [orders-only-at-a-ring](paths/orders-only-at-a-ring.patch) | [The step's seven misses](the-seven-misses.md) |
| [parallel-stages](paths/parallel-stages.patch) | [A holder's disk as a log](holders-log.md) |
| [patient-digest-writer](paths/patient-digest-writer.patch) | [Answering ranks on native threads](native-lines.md) |
| [polygons-of-two-sizes](paths/polygons-of-two-sizes.patch) | [Edges that differ by single precision](single-precision-edges.md) |
| [polygons-onto-lines](paths/polygons-onto-lines.patch) | [Edges that differ by single precision](single-precision-edges.md) |
| [prefetch-the-interpreter](paths/prefetch-the-interpreter.patch) | [Rebuilding the step](the-step.md) |
| [put-with-fewer-calls](paths/put-with-fewer-calls.patch) | [One commit for both gets](one-commit-for-gets.md) |
| [puts-wait-for-any-mark-keeper](paths/puts-wait-for-any-mark-keeper.patch) | [An old disk beside an unreadable log](bugs/copies2-04-old-disk-beside-an-unreadable-one.md) |
| [ranks-apart-after-any-edit](paths/ranks-apart-after-any-edit.patch) | [A rewind to an edit's cut gave a reader's faster rank its finished reads again](bugs/edits21-10-rewind-to-an-edit-repeats-reads.md) |
| [reader-goes-on-past-its-copied-disks](paths/reader-goes-on-past-its-copied-disks.patch) | [Mending gave a copy's records a checkpoint that its steps lacked](bugs/edits21-04-mended-copy-names-a-checkpoint-that-it-lacks.md) |
| [reads-spared-for-a-rank-that-left](paths/reads-spared-for-a-rank-that-left.patch) | [A run failed if one rank of a reader with checkpoints detached and exited](bugs/cuts31-03-one-detached-rank-closes.md) |
| [records-due-by-their-age](paths/records-due-by-their-age.patch) | [A stale record](bugs/values5-06-stale-record-for-days.md) |
| [reduced-by-the-grids-size](paths/reduced-by-the-grids-size.patch) | [A reduced grid is refused if one rank's rows all line up](bugs/methods-03-reduced-grid-in-bands.md) |
| [relays](paths/relays.patch) | [Two hops for dense schedules](two-hops.md) |
| [rounded-rims-go-to-their-source](paths/rounded-rims-go-to-their-source.patch) | [Edges that differ by single precision](single-precision-edges.md) |
| [rows-first](paths/rows-first.patch) | [Rows before their piece](rows-before-their-piece.md) |
| [shared-bounds](paths/shared-bounds.patch) | [Searching for spent files](searching-for-spent-files.md) |
| [slivers-left-out](paths/slivers-left-out.patch) | [Edges that differ by single precision](single-precision-edges.md) |
| [spread-far-copies](paths/spread-far-copies.patch) | [The new step on separate machines](separate-machines.md) |
| [step-mypyc](paths/step-mypyc.patch) | [Three ways to win back the step](three-designs-of-the-step.md) |
| [step-rounds](paths/step-rounds.patch) | [Three ways to win back the step](three-designs-of-the-step.md) |
| [straight-edges](paths/straight-edges.patch) | [`SCRIPR` weights differ](bugs/scripr-differs.md) |
| [strays-by-the-runs-corners](paths/strays-by-the-runs-corners.patch) | [`conserve` after a runoff map](bugs/methods-08-conserve-after-a-runoff-map.md) |
| [sums-up-a-tree](paths/sums-up-a-tree.patch) | [A shard has few partners](few-partners.md) |
| [ties-and-seams-as-in-oasis](paths/ties-and-seams-as-in-oasis.patch) | [`SCRIPR` weights differ](bugs/scripr-differs.md) |
| [three-trials-of-a-resting-broker](paths/three-trials-of-a-resting-broker.patch) | [Each target of the step, and what was tried for it](the-steps-targets.md) |
| [timing-and-tracing-one-host](paths/timing-and-tracing-one-host.patch) | [The step's figures](step-figures.md), [Where the time goes](where-the-time-goes.md) |
| [tracing-the-second-table](paths/tracing-the-second-table.patch) | [Where the time goes](where-the-time-goes.md) |
| [tracing-the-whole-job](paths/tracing-the-whole-job.patch) | [Where the time goes](where-the-time-goes.md) |
| [trials-in-a-job](paths/trials-in-a-job.patch) | [What a job adds to the step](what-a-job-adds.md), [What a get must wait for, when its reader has set nothing](the-default-reader.md) |
| [views-in-one-loop](paths/views-in-one-loop.patch) | [The step's seven misses](the-seven-misses.md) |
| [views-refused-by-a-search](paths/views-refused-by-a-search.patch) | [Arrays that share memory](bugs/clients1-13-out-arrays-share-memory.md) |
| [widen-at-once-for-a-missed-record](paths/widen-at-once-for-a-missed-record.patch) | [A wider mask changed reads, dropped others, and spoilt a recording](bugs/parts8-02-what-a-wider-mask-disturbs.md) |
| [writes-on-the-lines-thread](paths/writes-on-the-lines-thread.patch) | [Bases: writing over a log of puts without a sync](bases.md) |
