"""Makes the draft of a run that goes on from a stopped one: its carryovers, and a fresh store."""

from collections.abc import Collection
from contextlib import closing
from typing import NamedTuple

import msgspec
from msgspec import UNSET
from msgspec.structs import replace

from gridlink.cluster.rank_registry import Ranks
from gridlink.cluster.store.sqlite_store import SqliteStore
from gridlink.cluster.write_batcher import LEADER
from gridlink.config.coupling import Coupling, couplings
from gridlink.config.cuts import cut_period
from gridlink.config.edits.effects import edited, needs_more, with_inputs, with_settings
from gridlink.config.edits.late_declarations import with_gains
from gridlink.config.spec import EarlierState, InputSpec, RunSpec
from gridlink.config.times.periods import due_times
from gridlink.edits import kept_reads, plans
from gridlink.edits.carryover import carry_over_component
from gridlink.edits.level import Level
from gridlink.edits.progress import next_put, progress
from gridlink.edits.retiming import Retiming
from gridlink.edits.upgrade import earlier_carryovers
from gridlink.errors import ConfigError
from gridlink.folder import last_edit
from gridlink.folder.stored_run import StoredRun
from gridlink.plan.vectors_and_totals import plan_name
from gridlink.util.durable import sync_folder
from gridlink.wire.carryover import COMPONENT_FILE, KeptFeed, save
from gridlink.wire.folder import RunFolder
from gridlink.wire.records import ComponentRecord, Placement, RunRecord


class Joins(NamedTuple):
    """What ranks may change when they next join."""

    cells: bool = False
    masks: bool = False
    wider_stand_ins: bool = False


class Edit:
    """It raises `ConfigError` if it cannot be made, and until `write` it changes no file."""

    def __init__(
        self, run: RunSpec, stored_run: StoredRun, joins: Joins, maps: Collection[str] = ()
    ) -> None:
        """`maps` are the inputs whose map files were rewritten."""
        stored_run.open_states()
        self._stored_run, self._joins, self._maps = stored_run, joins, maps
        self._view = view = stored_run.view
        self._cuts = sorted({*view.cuts()} - stored_run.lacking_cuts())
        self._level = level = Level(stored_run, run, not joins.cells, same_masks=not any(joins))
        self._retiming = Retiming(level, edited(level.stored, run, progress(level)))
        new = couplings(self._retiming.run.components)
        marked = with_inputs(
            self._retiming.run, lambda c, n, read: self._with_first_repeat(new[f"{c}.{n}"], read)
        )
        self.gaps, wired = self._retiming.gaps, couplings(marked.components)
        self.detached = {name for name in level.known if view.components[name].detached}
        for key in sorted(wired.keys() - couplings(view.spec.components).keys()):
            if (name := wired[key].consumer) in self.detached:
                self.gaps.append(f"{key} gets no reads, since {name} is detached. Rename {name}.")
        for name in level.known:
            self._refuse_puts_of_a_rank_that_left(name)
        self._unedited = couplings(with_gains(with_settings(view.spec, run), run).components)
        self._whole_from: dict[str, dict[str, int]] = {}
        self._feeds = {
            key: self._kept(old, wired[key])
            for key, old in level.inputs.items()
            if key in wired and (self._retiming.origins.get(key, True) or wired[key].input.windows)
        }
        self.run = with_inputs(marked, lambda c, n, read: self._with_seams(wired[f"{c}.{n}"], read))
        """It says when each of its edits takes effect."""

    def _refuse_puts_of_a_rank_that_left(self, name: str) -> None:
        record, spec = self._view.components[name], self._level.run.components[name]
        same_ranks = spec.ranks == self._view.specs[name].ranks
        if record.left_at and same_ranks and spec.outputs and spec.checkpoint_every:
            rank, last = min(record.left_at.items())
            raise ConfigError(
                f"{name} rank {rank} has left, with its last checkpoint at t={last}, so it could "
                f"not put from t={record.checkpoint} on. Give the outputs to another component."
            )

    def _with_first_repeat(self, new: Coupling, read: InputSpec) -> InputSpec:
        """A reader that gains checkpoints may have made reads whose puts were then released."""
        level, name = self._level, new.consumer
        spec = level.run.components[name]
        olds = [each for each in level.inputs.values() if each.consumer == name]
        if not (olds and spec.checkpoint_every) or spec.outputs or olds[0].checkpoint_every:
            return read
        forgotten = (each.first_forgotten(level.time) for each in (*olds, new))
        time = min(level.goes_on[name], *forgotten)
        return replace(read, repeats_from=time if time > level.time else UNSET)

    def _kept(self, old: Coupling, new: Coupling) -> KeptFeed:
        stored_run, unedited = self._stored_run, self._unedited[old.key]
        plans.refuse_lost_totals(stored_run, old, new)
        earlier_carryovers.note_filled_in(stored_run, old)
        earlier_carryovers.refuse_other_cells(stored_run, old, [unedited, new])
        if not (self._joins.cells or self._joins.masks):
            plans.refuse_unplannable(stored_run, old, new)
        reweighted = (
            old.key in self._maps
            or needs_more(unedited.input, new.input)
            or plan_name(old) != plan_name(new)
            or plans.goes_by_one(stored_run, old)
        )
        kept = kept_reads.kept_feed(self._level, old, new, reweighted)
        if kept.floor < kept.whole_from <= self._level.reads[old.key].unfinished:
            self._guard_finished_reads(old, new, kept)
        is_remapped = old.key in self._maps or unedited.input.weights != new.input.weights
        if is_remapped and new.input.weights:
            kept_reads.refuse_narrower_map(self._level, old, new, self._joins.masks)
        return kept

    def _guard_finished_reads(self, old: Coupling, new: Coupling, kept: KeptFeed) -> None:
        """They lack any cells that a rank gains by --remask, so only other ranks get them again."""
        members = self._stored_run.ranks(old.consumer).values()
        is_barred = any(each.cursors[old.name].kept >= kept.whole_from for each in members)
        has_cursor = old.key not in self._retiming.origins and not any(
            each.checkpoint_every or each.input.read_every for each in (old, new)
        )
        # An edit gives all the ranks one cursor, which would lift an earlier edit's bar.
        if (self._view.spec.remasked and is_barred) or (self._joins.masks and not has_cursor):
            kept.floor = kept.whole_from
        elif self._joins.masks:
            self._whole_from.setdefault(old.consumer, {})[old.name] = kept.whole_from

    def _with_seams(self, new: Coupling, read: InputSpec) -> InputSpec:
        level, joins = self._level, self._joins
        if (feed := self._feeds.get(new.key)) is None:
            return read
        # A stand-in's wider mask holds for its saved steps too, if those suffice for every rank.
        idle = (at[1] for at in level.idle.get(new.key, {}).values())
        suffices = max(feed.floor, feed.whole_from) <= min([level.reads[new.key].next, *idle])
        may_widen = joins.wider_stand_ins or level.is_timeless(new.producer)
        remasks = joins.masks or (may_widen and not suffices)
        seams = kept_reads.seams(level, new, feed, self._retiming.origins.get(new.key), remasks)
        if seams and kept_reads.may_reopen(level, new):
            return replace(read, seams=tuple(sorted(seams * 2)), twin_seams=True)
        return replace(read, seams=tuple(seams) or UNSET)

    def write(self, draft: RunFolder, keeps_earlier: bool = True) -> RunSpec:
        """Gives the run to store. Unless it `keeps_earlier` states, it has no earlier cuts."""
        level, stored, wired = self._level, self._view.spec, couplings(self.run.components)
        draft.inheritance_dir.mkdir(parents=True, mode=0o700)
        digests = {}
        for name, spec in self.run.components.items():
            has_begun = any(next_put(level, name, n) > o.first for n, o in spec.outputs.items())
            if has_begun or (name in level.known and self._stored_run.ranks(name)):
                place = draft.inheritance_dir / name
                left = carry_over_component(level, self._retiming, name, self._feeds, wired, place)
                left = replace(left, remasks=self._joins.masks, fixed_masks=self._fixed_masks(name))
                left.whole_from = self._whole_from.get(name, {})
                digests[name] = save(place / COMPONENT_FILE, left).hex()
        sync_folder(draft.inheritance_dir)
        edits, kept = self._stored_run.edits + 1, self._view.cuts()
        states = [each for each in stored.earlier or () if {*each.cuts} & {*kept}]
        own = tuple(cut for cut in self._cuts if cut >= (stored.edited_at or 0))
        run = replace(
            self.run,
            edits=edits,
            carryovers=digests,
            edited_at=level.time,
            earlier=(*states, EarlierState(stored.edits or 0, own)) if keeps_earlier else UNSET,
            remasked=edits if self._joins.masks else stored.remasked,
        )
        records = self._records(run) | {last_edit.KEY: run}
        with closing(SqliteStore(draft.store_file)) as store:
            store.swap(LEADER, None, {k: msgspec.msgpack.encode(r) for k, r in records.items()})
        return run

    def _fixed_masks(self, component: str) -> dict[str, tuple[str, bool]]:
        """Only its `join` shows whether a component has another mask."""
        level, found = self._level, dict[str, tuple[str, bool]]()
        for key, old in level.inputs.items():
            reads, feed = level.reads[key], self._feeds.get(key)
            if old.consumer == component and feed and feed.whole_from > reads.unfinished:
                found[old.input.grid] = (
                    f"the saved steps of {key} have only the cells that it needed. First read "
                    "those with the same mask and cells, or give that input a new name.",
                    False,
                )
            unread = max([reads.next, *(at[1] for at in level.idle.get(key, {}).values())])
            unput = level.puts[old.producer][old.input.output]
            if old.producer == component and unread > old.first_forgotten(unput):
                found[old.output.grid] = (
                    f"a rank that had no sources has made reads of {key} that are yet to be put. "
                    "Go back before those with `gridlink rewind`.",
                    old.output.grid not in found or found[old.output.grid][1],
                )
        return found

    def _records(self, run: RunSpec) -> dict[str, object]:
        """Generations, epochs and lives go on counting, so that old ranks are still turned away."""
        stored_run, view = self._stored_run, self._view
        generation, rewinds = view.run.generation + 1, view.run.rewinds
        records: dict[str, object] = {
            "run": RunRecord(
                generation=generation,
                fence=generation,
                rewinds=rewinds,
                start_list=view.run.start_list,
                needs_rewind=view.run.needs_rewind,
                lost_members=view.run.lost_members,
            )
        }
        for shard, epoch in stored_run.epochs.items():
            placement = Placement(shard=shard, generation=generation, epoch=epoch)
            records[f"placement/{shard}"] = placement
        earlier = {cut for each in run.earlier or () for cut in each.cuts}
        for name, spec in run.components.items():
            record = self._record(name)
            cuts = tuple(t for t in record.cuts if t >= self._level.time or t in earlier)
            records[f"component/{name}"] = replace(record, checkpoints=cuts)
            lives = [stored_run.last_life + 2] * spec.ranks
            records[f"ranks/{name}"] = Ranks([""] * spec.ranks, lives, history=len(rewinds))
        return records

    def _record(self, name: str) -> ComponentRecord:
        """A component that begins to take checkpoints shares the cuts that it can go on from."""
        view, level, spec = self._view, self._level, self.run.components[name]
        known = name in level.known
        old = view.components[name] if known else ComponentRecord(checkpoint=self.run.begin)
        time, cuts = old.checkpoint if known or not spec.outputs else level.time, old.cuts
        inputs = [each for each in couplings(self.run.components).values() if each.consumer == name]
        gains = spec.checkpoint_every and not (known and view.specs[name].checkpoint_every)
        if gains:
            time = level.goes_on.get(name, level.time)
            if not spec.outputs:
                firsts = [each.first for each in inputs if each.key not in level.inputs]
                time = min(firsts + [time] * (len(firsts) < len(inputs)), default=time)
            has_state = known and spec.outputs and not old.timeless
            cuts = tuple(sorted({*(old.cuts if has_state else view.cuts()), time}))
        if spec.checkpoint_every and not spec.outputs and (gains or time == spec.repeats_from):
            # It takes none before its next read, and the run's cuts must not wait for that.
            until = min([time, *(each.first_forgotten(level.time) for each in inputs)])
            period = cut_period(self.run) or spec.checkpoint_every
            cuts = tuple(sorted({*cuts, *due_times(period, level.time + 1, until + 1)}))
        kept = {each.name: self._feeds[each.key] for each in inputs if each.key in self._feeds}
        same_ranks = known and spec.ranks == view.specs[name].ranks
        is_kept = old.detached_ranks if same_ranks else ()
        detaching = {r: each for r, each in old.detaching.items() if old.detached or r in is_kept}
        if detaching and not same_ranks:
            last = max(detaching.values(), key=lambda each: each.last_read)
            detaching = dict.fromkeys(range(spec.ranks), last)
        undone_by = old.undone_by if same_ranks else {}
        if old.detached and old.undone_by and not same_ranks:
            undone_by = dict.fromkeys(range(spec.ranks), max(old.undone_by.values()))
        members = self._stored_run.ranks(name).values() if known else ()
        withholds = any(s.withheld_from < s.next for each in members for s in each.streams.values())
        return ComponentRecord(
            launch=int(withholds),
            unvouched=None if withholds else {},
            checkpoint=time,
            inherited=time,
            checkpoints=cuts,
            whole_from={input: feed.floor for input, feed in kept.items()},
            detached=old.detached,
            detached_ranks=self._stored_run.detached_ranks(name, spec.ranks),
            detaching=detaching,
            undone_by=undone_by,
            left_at=old.left_at if same_ranks and spec.may_lose_ranks else {},
            has_left=old.has_left,
            ends_cuts=old.ends_cuts,
            timeless=old.timeless,
            eastward=old.eastward,
            had_halo_owners=not known or self._stored_run.has_halo_owners(name),
            archives=old.archives and name in level.archivers,
            history=view.run.history,
            excused=plans.excused(self._stored_run, self.run, name) if known else {},
        )
