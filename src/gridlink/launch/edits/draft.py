"""Makes the draft of a run that goes on from a stopped one: its carryovers, and a fresh store."""

from collections.abc import Collection
from contextlib import closing

import msgspec
from msgspec.structs import replace

from gridlink.cluster.rank_registry import Ranks
from gridlink.cluster.store.sqlite_store import SqliteStore
from gridlink.cluster.write_batcher import LEADER
from gridlink.config.coupling import couplings
from gridlink.config.cuts import own_program
from gridlink.config.edits import changes_values, edited, needs_more, with_settings
from gridlink.config.spec import RunSpec
from gridlink.launch import map_digests
from gridlink.launch.edits import last_edit, plans, refusals
from gridlink.launch.edits.carryover import (
    carry_over_component,
    fill_unread_cuts,
    has_halo_owners,
    has_refused_cells,
    refuse_uneven_puts,
)
from gridlink.launch.edits.gained_sources import keep_their_reads
from gridlink.launch.edits.gains import refuse_within_a_read
from gridlink.launch.edits.positions import Reading, reading
from gridlink.launch.edits.progress import (
    goes_on,
    goes_on_together,
    is_archiver,
    next_puts,
    progress,
    restart_time,
)
from gridlink.launch.edits.stored_run import StoredRun
from gridlink.launch.edits.upgrade import earlier_carryovers
from gridlink.util.durable import sync_folder
from gridlink.wire.carryover import COMPONENT_FILE, ComponentCarryover, save
from gridlink.wire.folder import RunFolder
from gridlink.wire.records import ComponentRecord, Placement, RunRecord

_CORRECTION = (
    "any edit corrects the weights of an earlier release, as a gained `vectors` or `extensive` "
    "does, and that"
)
_GAIN = "a gained `vectors` or `extensive` gives it new weights, and that"


def prepare(
    run: RunSpec,
    stored_run: StoredRun,
    draft: RunFolder | None,
    new_cells: bool,
    maps: Collection[str] = (),
) -> RunSpec:
    """Gives the run to store, which says when its edits take effect. `maps` are rewritten.

    Raises `ConfigError`. With no `draft` it writes nothing, and refuses just the same.
    """
    stored_run.open_states()
    refusals.refuse_past_the_cut(stored_run, run)
    change = _Change(run, stored_run, new_cells, maps)
    if draft:
        draft.inheritance_dir.mkdir(parents=True, mode=0o700)
    carried = change.carryovers(draft)
    if run.recovers_together:
        refusals.refuse_without_a_cut(stored_run, change.run, change.components(carried))
    if not draft:
        return change.run
    digests = {
        name: save(draft.inheritance_dir / name / COMPONENT_FILE, each).hex()
        for name, each in carried.items()
    }
    sync_folder(draft.inheritance_dir)
    run = replace(change.run, edits=(stored_run.view.spec.edits or 0) + 1, carryovers=digests)
    records = change.records(carried) | {last_edit.KEY: run}
    with closing(SqliteStore(draft.store_file)) as store:
        store.swap(LEADER, None, {key: msgspec.msgpack.encode(r) for key, r in records.items()})
    return run


class _Change:
    def __init__(
        self, run: RunSpec, stored_run: StoredRun, new_cells: bool, maps: Collection[str]
    ) -> None:
        view = stored_run.view
        self._stored_run, self._view = stored_run, view
        view.couplings = {k: c for k, c in view.couplings.items() if not view.is_guest(c.consumer)}
        self._lacking = stored_run.lacking_cuts()
        reached = progress(stored_run, run)
        self._archivers = reached.archivers
        self._known = [name for name in run.components if name in view.spec.components]
        self._goes_on = {name: goes_on(stored_run, run, name) for name in self._known}
        map_digests.refuse_if_repeated(maps, reached.past_restart)
        self.run = run = edited(view.spec, run, reached)
        refusals.refuse_lost_checkpoints(stored_run, run, reached)
        refusals.refuse_untraced(stored_run, run)
        refusals.refuse_unknown_loss(stored_run, run)
        before, staying = with_settings(view.spec, run), couplings(run.components)
        view.couplings = {key: each for key, each in view.couplings.items() if key in staying}
        self._gained = {
            name: restart_time(stored_run, run, name)
            for name, spec in run.components.items()
            if spec.checkpoint_every
            and not (name in self._known and view.specs[name].checkpoint_every)
        }
        """Where each component that begins to take checkpoints goes on from."""
        self._same_ranks = {
            n for n in self._known if run.components[n].ranks == view.specs[n].ranks
        }
        same_cells = self._same_ranks & reached.archivers if new_cells else self._same_ranks
        self._in_place = in_place = not new_cells and len(same_cells) == len(self._known)
        self._wired = {key: staying[key] for key in view.couplings}
        self._needing_more: list[str] = []
        unedited = couplings(before.components)
        for old in view.couplings.values():
            earlier_carryovers.note_filled_in(stored_run, old)
            fill_unread_cuts(stored_run, old)
        reweighted = {
            key
            for key, old in view.couplings.items()
            if plans.changes_weights(stored_run, old, unedited[key].input.weights)
        }
        self._corrected = {
            key: _CORRECTION if key in reweighted else _GAIN
            for key, old in view.couplings.items()
            if plans.lack_producers(stored_run, old, unedited[key], staying[key])
        }
        maps = {*maps, *self._corrected}
        self._readings: dict[str, Reading] = {}
        for key, old in view.couplings.items():
            new, consumer = staying[key], old.consumer
            earlier_carryovers.refuse_other_cells(stored_run, old, [unedited[key], new])
            refuse_within_a_read(stored_run, run, old, unedited[key])
            if not new_cells:
                plans.refuse_unplannable(stored_run, old, new)
            if key in reweighted:
                refusals.refuse_half_made_read(stored_run, old, archived=False)
                refusals.refuse_corrected_replay(old, run, reached)
            if key in maps or changes_values(before, run, new):
                archived = consumer in reached.archivers
                refusals.refuse_half_made_read(stored_run, old, archived)
            if key in maps or needs_more(before.components[consumer].inputs[old.name], new.input):
                refusals.recall_cut(stored_run, old)
                self._needing_more.append(key)
            gained = self._gained.get(consumer)
            refusals.refuse_other_rewind(stored_run, old, new, gained)
            self._readings[key] = reading(stored_run, old, gained, consumer in same_cells, in_place)

    def carryovers(self, draft: RunFolder | None) -> dict[str, ComponentCarryover]:
        stored_run, view, carried = self._stored_run, self._view, {}
        for name in self._known:
            inexact = self.run.components[name].replay == "rewind" and name not in self._gained
            place = draft.inheritance_dir / name if draft else None
            if found := carry_over_component(stored_run, name, self._readings, inexact, place):
                gains, together = name in self._gained, goes_on_together(stored_run, self.run, name)
                refusals.refuse_uneven(name, found, name in self._same_ranks, gains or together)
                if together:  # A rank that read on from its own place could not put.
                    if self._in_place and not gains:
                        refusals.refuse_repeated_reads(stored_run, name, found)
                    found = replace(found, own={})
                refusals.refuse_uncompared(name, found, self.run, view.run.history)
                carried[name] = replace(found, goes_on=self._goes_on[name])
            self._refuse_setback(name)
        for old in view.couplings.values():
            if producer := carried.get(old.producer):
                earlier_carryovers.note_lacking(stored_run, old, producer)
        for key in self._needing_more:
            old, new = view.couplings[key], self._wired[key]
            if producer := carried.get(new.producer):
                start = self._restart(new.consumer) if new.checkpoint_every else None
                what = self._corrected.get(key, "this edit")
                refusals.keep_whole_reads(stored_run, old, new, producer, start, what)
        for key, new in self._wired.items():
            if new.consumer not in self._archivers:  # They go on from what is kept.
                restart = self._restart(new.consumer)
                keep_their_reads(stored_run, view.couplings[key], new, carried, restart)
        return carried

    def _refuse_setback(self, name: str) -> None:
        """Of an output that stays, even if nobody reads it. A stand-in can go on from any step."""
        spec = self.run.components[name]
        is_timeless = own_program(spec) or self._view.components[name].timeless
        if not (is_timeless or has_refused_cells(self._stored_run, name)):
            for output, nexts in next_puts(self._stored_run, name).items():
                if output in spec.outputs:
                    refuse_uneven_puts(self._stored_run, name, output, nexts)

    def _restart(self, name: str) -> int:
        return self._gained.get(name, self._view.components[name].checkpoint)

    def records(self, carried: dict[str, ComponentCarryover]) -> dict[str, object]:
        """Generations, epochs and lives go on counting, so that old ranks are still turned away."""
        stored_run, view = self._stored_run, self._view
        generation, rewinds = view.run.generation + 1, view.run.rewinds
        records: dict[str, object] = {
            "run": RunRecord(generation=generation, fence=generation, rewinds=rewinds)
        }
        for shard, old in view.placements.items():
            records[f"placement/{shard}"] = Placement(
                shard=shard, generation=generation, epoch=old.epoch
            )
        for name, record in self.components(carried).items():
            records[f"component/{name}"] = record
            ranks = self.run.components[name].ranks
            lives = [stored_run.last_life + 2] * ranks
            records[f"ranks/{name}"] = Ranks([""] * ranks, lives, history=len(rewinds))
        return records

    def components(self, carried: dict[str, ComponentCarryover]) -> dict[str, ComponentRecord]:
        """Without the cuts from which the edited run could not go on."""
        records = {name: self._record(name) for name in self.run.components}
        times = {cut for record in records.values() for cut in record.cuts}
        lacking = set(self._lacking)
        for name, each in carried.items():
            lacking |= refusals.lacking_cuts(self._stored_run, name, each, self._wired, times)
        return {
            name: replace(record, checkpoints=tuple(t for t in record.cuts if t not in lacking))
            for name, record in records.items()
        }

    def _record(self, name: str) -> ComponentRecord:
        """A consumer that begins to take checkpoints shares the cuts that it can go on from."""
        view, spec = self._view, self.run.components[name]
        known = name in self._known
        old = view.components[name] if known else ComponentRecord(checkpoint=self.run.begin)
        time, cuts = self._gained.get(name, old.checkpoint), old.cuts
        if name in self._gained:
            restarts = spec.outputs and not old.timeless
            cuts = tuple(sorted({*old.cuts, time}) if restarts else view.cuts())
        inputs = (each for each in view.couplings.values() if each.consumer == name)
        detaching = old.detaching if old.detached else {}
        if detaching and name not in self._same_ranks:
            last = max(detaching.values(), key=lambda each: each.last_read)
            detaching = dict.fromkeys(range(spec.ranks), last)
        return ComponentRecord(
            checkpoint=time,
            inherited=time,
            checkpoints=cuts,
            whole_from={each.name: self._readings[each.key].whole_from for each in inputs},
            detached=old.detached,
            detached_ranks=old.detached_ranks if name in self._same_ranks else frozenset(),
            detaching=detaching,
            timeless=old.timeless,
            eastward=old.eastward,
            had_halo_owners=not known or has_halo_owners(self._stored_run, name),
            archives=old.archives and is_archiver(self._stored_run, self.run, name),
            history=view.run.history,
            excused=plans.excused(self._stored_run, self.run, name) if known else {},
        )
