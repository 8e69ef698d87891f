"""What a stopped run has left in its folder: the coordinator's records, and each shard's state."""

from collections.abc import Iterator
from contextlib import closing, suppress
from functools import cache, partial
from pathlib import Path

import msgspec
from msgspec.structs import replace

from gridlink.broker.disk import FolderDisk
from gridlink.broker.planning import halo_owners
from gridlink.broker.planning.weights_report import first_wanted
from gridlink.broker.state.blob import Blob, MemoryBudget, Place
from gridlink.broker.state.rank_state import RankState, Retention
from gridlink.broker.state.shard_state import ShardState, freeze
from gridlink.broker.storage.changes import replay
from gridlink.broker.storage.shard_file import Record, read_log
from gridlink.client.joining.carryover import inherit
from gridlink.cluster.admission import lacked_checkpoints, records_older_than, why_old
from gridlink.cluster.changeover import reads_by_revision
from gridlink.cluster.metadata import ClusterMetadata
from gridlink.cluster.rank_registry import Ranks
from gridlink.cluster.rewinding import Gap, cuts_with
from gridlink.cluster.store.interface import StoreUnavailable
from gridlink.cluster.store.sqlite_store import SqliteStore, open_copy, take_over
from gridlink.cluster.write_batcher import LEADER
from gridlink.config.coupling import Coupling
from gridlink.config.edits.effects import has_same_sources, keeps_its_reads
from gridlink.config.spec import own_program
from gridlink.config.times.periods import round_up
from gridlink.errors import ConfigError, DataLost
from gridlink.folder import map_digests
from gridlink.folder.last_edit import stored_run_spec
from gridlink.folder.liveness import may_still_write
from gridlink.folder.made_reads import Had, pass_back
from gridlink.plan import codec
from gridlink.plan.footprint import footprint, is_sound
from gridlink.plan.registration import Registration, has_same_cells
from gridlink.plan.schedule import ShardSchedule
from gridlink.plan.vectors_and_totals import (
    latest_revision,
    plan_name,
    stored_revisions,
    todays_revision,
)
from gridlink.wire import heirs
from gridlink.wire import messages as m
from gridlink.wire.body import Body, Buffer
from gridlink.wire.carryover import ComponentCarryover, RankCarryover, load, load_component
from gridlink.wire.folder import RunFolder
from gridlink.wire.identity import new_id
from gridlink.wire.records import NEVER, DiskState, Placement


def was_copied(folder: RunFolder, *others: Path) -> bool:
    """Whether all its steps, and these other files, were copied here since its last job.

    If the folder is the same, only their dates tell. A wrong no costs a refusal, and no step.
    """
    if not folder.has_started():
        return True
    files = *others, *heirs.shard_files(folder.data_dir(""))
    return all(found.st_ctime_ns > found.st_mtime_ns for found in (file.stat() for file in files))


class StoredRun:
    def __init__(self, folder: RunFolder) -> None:
        """It changes nothing in the folder, as even reading the store there would."""
        self.folder = folder
        try:
            with open_copy(folder.store_file) as store:
                records = store.read_all()
        except StoreUnavailable as error:
            raise ConfigError(str(error)) from None
        self.ballot = records.get(LEADER)
        self.has_had_brokers = any(key.startswith("broker/") for key in records)
        """False for the records that an edit has made, until their first start."""
        self._as_edited = stored_run_spec(folder, records.get)
        self.view = ClusterMetadata(self._as_edited)
        self.view.apply(records)
        self._registered = {
            key.removeprefix("ranks/"): msgspec.msgpack.decode(value, type=Ranks)
            for key, value in records.items()
            if key.startswith("ranks/")
        }
        self.last_life = max((max(each.lives) for each in self._registered.values()), default=0)
        self.edits = self.view.spec.edits or 0
        self.epochs = {shard: each.epoch for shard, each in self.view.placements.items()}
        self.states: dict[str, ShardState] = {}
        self.states_of_carryovers: dict[str, ShardState] = {}
        """By component, where `ranks` has let old ranks join."""
        self._lacks_nothing, self._later = False, self.view
        self.had_totals: dict[str, Had] = {}
        """By input, once it has succeeded a later state."""
        self._mended: dict[str, object] = {}
        self._ranks: dict[str, dict[int, RankState]] = {}
        self._copies: dict[bytes, list[tuple[FolderDisk, str, Place]]] = {}

    def succeeding(self, later: "StoredRun") -> "StoredRun":
        """An earlier state that goes on in place of the `later` takes all that outlives an edit.

        That is its rewinds and counts, who has been detached, and the reads that were made.
        """
        rewinds, self._later = later.view.run.rewinds[self.view.run.history :], later.view
        self.view.set("run", later.view.run)
        for name in self.view.spec.components.keys() & later.view.spec.components.keys():
            if not later.view.components[name].is_fed:
                record = replace(self.view.components[name], detached=True, detaching={})
                self.view.set(f"component/{name}", record)
            elif gone := self.detached_ranks(name, self.view.specs[name].ranks):
                record = replace(self.view.components[name], detached_ranks=gone)
                self.view.set(f"component/{name}", record)
        self.last_life, self.edits, self.epochs = later.last_life, later.edits, later.epochs
        if rewinds:
            self.open_states()
            with suppress(ConfigError):  # Its reads are then made again.
                later.open_states(after_a_crash=True)
                self._take_reads(later, min(rewinds))
        return self

    def _take_reads(self, later: "StoredRun", cut: int) -> None:
        for key, old in self.view.couplings.items():
            new = later.view.couplings.get(key)
            if new and has_same_sources(old, new) and not old.checkpoint_every:
                gone = later.view.components[new.consumer].detached_ranks
                theirs = {r: each for r, each in later.ranks(new.consumer).items() if r not in gone}
                if theirs and (own := dict(self.ranks(old.consumer))):
                    for rank in theirs if self._may_stand_apart(later, old) else ():
                        pass_back(old, [own.pop(rank)], new, [theirs[rank]], cut)
                    self.had_totals[key] = pass_back(old, own.values(), new, theirs.values(), cut)

    def _may_stand_apart(self, later: "StoredRun", old: Coupling) -> bool:
        """Whether the edits since can be made again with each rank at its own read."""
        name, before, after = old.consumer, self.view.spec, later.view.spec
        specs = before.components.get(name), after.components.get(name)
        if old.input.read_every or not all(
            s and not (s.outputs or s.checkpoint_every) for s in specs
        ):
            return False
        if (after.remasked or 0) > (before.edits or 0) or self.earlier_plans(old):
            return False
        were, are = (each.registrations(each.ranks(name)) for each in (self, later))
        return (
            len(were) == len(are) == later.view.specs[name].ranks == self.view.specs[name].ranks
            and all(has_same_cells(were[rank].grids, are[rank].grids) for rank in were)
            and keeps_its_reads(before, after, name, old.name.partition(".")[0])
            and old.key not in map_digests.rewritten(after, self.folder)
        )

    def detached_ranks(self, component: str, ranks: int) -> frozenset[int]:
        """If it goes on with so many ranks."""
        views = (v for v in (self._later, self.view) if component in v.spec.components)
        same = (v.components[component] for v in views if v.specs[component].ranks == ranks)
        return next((record.detached_ranks for record in same), frozenset())

    def namesakes(self) -> set[str]:
        """The detached components whose names a later edit has given to new ones."""
        names = self.view.spec.components.keys() & self._later.spec.components.keys()
        detached = {name for name in names if self.view.components[name].detached}
        return {name for name in detached if not self._later.components[name].detached}

    def lacking_cuts(self) -> set[int]:
        """Those from which a consumer could not go on."""
        return cuts_with(self.view, self.gaps(), self.schedules) | self.unreached_cuts()

    def unreached_cuts(self) -> set[int]:
        """Those that are on record, and later than all that is left of some shard."""
        reached = min(self.behind_records().values(), default=m.ANY)
        return {cut for cut in self.view.cuts() if cut > reached}

    def behind_records(self) -> dict[str, int]:
        """The checkpoint that all of a component's shards have, if a later one is on record."""
        logs, found = self._newest_logs(), dict[str, int]()
        for name, record in self.view.components.items():
            for log in filter(None, map(logs.get, record.shards)):
                own = max(log[-1].state.checkpoints.get(name, 0), record.inherited)
                if own < found.get(name, record.checkpoint):
                    found[name] = own
        return found

    def witnessed_checkpoints(self) -> dict[str, set[int]]:
        """By component, those of this history that any disk knows to have been complete."""
        listed, found = self._listed(), {name: set[int]() for name in self.view.components}
        for placement in self.view.placements.values():
            for _, log in self._logs(listed, placement):
                if (heard := log[-1].state.witnessed) and heard.history <= self.view.run.history:
                    until = min(self.view.run.rewinds[heard.history :], default=m.ANY)
                    for name in found.keys() & heard.checkpoints.keys():
                        last, cuts = heard.checkpoints[name]
                        since = self.view.components[name].inherited
                        found[name] |= {time for time in (last, *cuts) if since <= time <= until}
        return found

    def disk_states(self) -> list[tuple[Path, str, DiskState]]:
        """The data folder, shard and state of each readable copy, with the newest last."""
        found = []
        for path in sorted(self.folder.data_dir("").glob("*/")):
            for shard, files in (disk := FolderDisk(heirs.newest(path))).files().items():
                with suppress(OSError):
                    if shard in self.view.placements and (log := read_log(disk, shard, files)):
                        found.append((path, shard, log[-1].state))
        return sorted(found, key=lambda copy: copy[2].log_index)

    def mend(self, key: str, record: object) -> None:
        """In memory, until `store`."""
        self._mended[key] = record
        self.view.set(key, record)

    def mend_lives(self) -> None:
        """A life whose number a shard has had before would be turned away. It reads no steps."""
        for log in filter(None, self._newest_logs().values()):
            for name, rank, member in self._replayed(log).everyone():
                ranks = self._registered.get(name)
                if ranks and rank < len(ranks.lives) and member.life > ranks.lives[rank]:
                    ranks.lives[rank] = member.life
                    self._mended[f"ranks/{name}"] = ranks

    def gaps(self) -> set[Gap]:
        """Of the newest copy of each shard. It reads no steps."""
        view, found = self.view, set[Gap]()
        for log in self._newest_logs().values():
            cuts = view.cuts()
            lost = {(cut, "", 0) for cut in cuts}
            found |= self._replayed(log).lacking(cuts, view.readers()) if log else lost
        return found

    def schedules(self, key: str) -> list[ShardSchedule]:
        """Earlier ones too. None, unless each of the consumer's shards has today's."""
        if not (coupling := self.view.couplings.get(key)):
            return []
        shards = self.view.components[coupling.consumer].shards
        with suppress(ConfigError, LookupError):
            if not self.states:
                self.open_states(after_a_crash=True)
            blobs = [self.states[shard].schedules[plan_name(coupling)] for shard in shards]
            return [self.schedule(blob) for blob in (*blobs, *self.plans(coupling).values())]
        return []

    def lost_shards(self) -> list[str]:
        return [shard for shard, log in self._newest_logs().items() if not log]

    def planners(self) -> dict[str, set[str]]:
        """By input, the shards that have planned it. It reads no steps."""
        planned = dict[str, set[str]]()
        for shard, log in self._newest_logs().items():
            for name in self._replayed(log).schedules if log else ():
                planned.setdefault(name.partition("/")[0], set()).add(shard)
        return planned

    def _newest_logs(self) -> dict[str, list[Record]]:
        """It is empty for a shard that needs one, and has none that will do."""
        listed, found = self._listed(), dict[str, list[Record]]()
        for shard, placement in self.view.placements.items():
            logs = (log for _, log in self._logs(listed, placement))
            usable = [log for log in logs if log[-1].state.log_index >= placement.floor]
            if usable or (placement.complete and placement.floor > (0, 0)):
                found[shard] = max(usable, key=lambda log: log[-1].state.log_index, default=[])
        return found

    def rewind(self, cut: int) -> None:
        """In memory only."""
        self.view.set("run", self.view.run.rewound(cut, new_id()))
        self._ranks = {}
        for state in self.states.values():
            state.follow(self.view.run.rewinds, self.view.couplings)

    def store(self, rewound_to: int | None) -> None:
        """With the records that the disks have mended. No other call changes the folder."""
        run = self.view.run
        rewound = {} if rewound_to is None else {"run": run.rewound(rewound_to, new_id())}
        if not (records := self._mended | rewound):
            return
        writes = {key: msgspec.msgpack.encode(record) for key, record in records.items()}
        if any(may_still_write(self.folder, name) for name in self.folder.brokers()):
            take_over(self.folder.store_file)
        with closing(SqliteStore(self.folder.store_file, exclusive=True)) as store:
            if not store.swap(LEADER, self.ballot, writes):
                raise ConfigError(f"A broker is using {self.folder.store_file}. Stop it first.")

    def open_states(self, after_a_crash: bool = False) -> None:
        """Find a copy of each shard that lacks nothing, or raise `ConfigError`.

        `after_a_crash`, the newest copy will do, and a shard may have none.
        """
        if self._lacks_nothing:
            return
        listed, self._ranks = self._listed(), {}
        if strange := {s for _, files in listed for s in files} - self.view.placements.keys():
            raise ConfigError(
                f"{self.folder.store_file} knows nothing of the steps of the ranks on "
                f"{min(strange)}. Restore it from a copy."
            )
        for shard, placement in self.view.placements.items():
            if not placement.complete:
                continue
            crashed = placement.closed_at == NEVER and not placement.lost
            if crashed and not after_a_crash:
                raise ConfigError(
                    "its last job did not end with `gridlink down`. Run `gridlink up` as it was "
                    "then, and `gridlink down`."
                )
            logs = self._logs(listed, placement)
            if crashed and not logs:
                continue
            needed = (0, 0) if crashed else placement.closed_at
            copies = [copy for copy in logs if copy[1][-1].state.log_index >= needed]
            state = next(self._sound(shard, copies), None)
            if state is None:
                raise ConfigError(
                    f"the steps of the ranks on {shard} are damaged, or are not in "
                    f"{self.folder.data_dir('')}. Restore that folder from a copy."
                )
            self.states[shard] = state
        self._lacks_nothing = not after_a_crash

    def members(self, component: str) -> dict[int, RankState]:
        found = (state.members.get(component, {}) for state in self.states.values())
        return {rank: member for members in found for rank, member in members.items()}

    def carryover(self, component: str) -> ComponentCarryover | None:
        """What the last edit left to the component, unless its ranks have taken that."""
        place = self.folder.inheritance_dir / component
        try:
            return load_component(place, self.view.spec, component) if place.exists() else None
        except DataLost:
            if self.has_joined(component):  # A refreshed backup may have an earlier edit's.
                return None
            raise

    def registrations(self, ranks: dict[int, RankState]) -> dict[int, Registration]:
        members = sorted(ranks.items())
        return {r: codec.decode(self.read(each.registration), Registration) for r, each in members}

    def has_joined(self, component: str) -> bool:
        """Whether all its ranks have, with sound cells. If not, nothing was exchanged with them.

        A cell that is only in halos counts against them only if the brokers have refused it.
        """
        spec, record = self.view.specs[component], self.view.components[component]
        if len(members := self.members(component)) < spec.ranks:
            return False
        if record.registration == "sealed":
            return True
        found = footprint(spec, ranks := self.registrations(members))
        halos = record.fault and halo_owners.find_fault(component, spec, found, ranks)
        return not (halos and halos == record.fault) and is_sound(spec, [found])

    def has_halo_owners(self, component: str) -> bool:
        """False if an earlier release may have let it run with a cell that is only in halos."""
        view, spec = self.view, self.view.specs[component]
        if view.components[component].registration != "sealed":
            return view.checks_halos(component)
        found = next(iter(view.footprints[component].values()))
        if not halo_owners.first_question(spec, found):
            return True
        ranks = self.registrations(self.members(component))
        return not (ranks and halo_owners.find_fault(component, spec, found, ranks))

    def has_begun_in_part(self, component: str) -> bool:
        """Whether some ranks have put steps that they cannot repeat, before all have joined."""
        spec, members = self.view.specs[component], self.members(component)
        repeats = spec.checkpoint_every or own_program(spec)
        if repeats or self.view.components[component].timeless or len(members) == spec.ranks:
            return False
        return self.has_put(component)

    def has_put(self, component: str) -> bool:
        """Whether any member has since the last edit, if its carryover is still there."""
        olds = cache(partial(self.old_ranks, component))
        for output in self.view.specs[component].outputs:
            first = self.first_put(component, output)
            for rank, member in self.members(component).items():
                if (unput := member.streams[output].next) > first:
                    own = olds()[rank].ahead.get(output) if rank in olds() else None
                    if not own or own.next != unput:
                        return True
        return False

    def first_put(self, component: str, output: str) -> int:
        """Of a rank that joins for the first time since the last edit."""
        spec = self.view.specs[component]
        if not (carried := self.carryover(component)):
            return spec.outputs[output].first
        has_it = carried.has_output(component, output, entry := spec.outputs[output])
        time = carried.streams[output].next if has_it else carried.beginning_of(spec, entry)
        return round_up(
            entry.every, min([time, *self.view.run.rewinds[carried.standing.history :]])
        )

    def ranks(self, component: str) -> dict[int, RankState]:
        """Its members. Until they have joined, its old ranks stand for them, as if those had."""
        if component not in self._ranks:
            has_joined = self.has_joined(component)
            self._ranks[component] = (self.members if has_joined else self._rejoined)(component)
        return self._ranks[component]

    def first_own_puts(self) -> dict[str, int]:
        """By output, the first put that any rank lacked when this release took the run over."""
        today, found = latest_revision(*self.view.couplings.values()), dict[str, int]()
        for state in self.states.values():
            for name, _, member in state.everyone():
                for output, stream in member.streams.items():
                    time = stream.inherited if state.revision == today else stream.next
                    found[f"{name}.{output}"] = min(time, found.get(f"{name}.{output}", time))
        return found

    def feeds(self, coupling: Coupling) -> dict[int, Retention]:
        """By the producer's rank."""
        ranks, output = self.ranks(coupling.producer).items(), coupling.input.output
        return {rank: each.streams[output].feeds[coupling.key] for rank, each in ranks}

    def _rejoined(self, component: str) -> dict[int, RankState]:
        view, run, olds = self.view, self._as_edited, self.old_ranks(component)
        if not olds:
            return {}
        spec = replace(run.components[component], ranks=len(olds))
        run = replace(run, components=run.components | {component: spec})
        state = ShardState(view.run.generation, couplings=view.couplings, rewinds=view.run.rewinds)
        place, join = self.folder.inheritance_dir / component, m.Join("", 0, "", True)
        for rank, old in olds.items():
            cells = Registration(codec.decode(old.registration, Registration).grids)
            body = inherit(place, run, component, rank, cells, lambda: view.run.history)
            entry = m.LogEntry("", 0, 0, join, False, component, rank)
            state.apply(entry, Blob.of(MemoryBudget(0), body), spec)
        for member in state.members[component].values():
            # An old carryover's cursors do not say which reads were finished.
            member.closed = member.has_closed and not olds[0].standing.offered
        self.states_of_carryovers[component] = state
        return state.members[component]

    def old_ranks(self, component: str) -> dict[int, RankCarryover]:
        """Those of its carryover."""
        place = self.folder.inheritance_dir / component
        ranks = sorted(int(file.name) for file in place.glob("*") if file.name.isdigit())
        if ranks and (carried := self.carryover(component)) and carried.files:
            ranks = sorted(carried.files)
        return {rank: load(place / str(rank), RankCarryover) for rank in ranks}

    def revisions(self, coupling: Coupling) -> set[int]:
        """Of the weights, for which any shard has a plan of the input."""
        stored = (stored_revisions(state.schedules) for state in self.states.values())
        return {revision for each in stored for revision in each.get(coupling.key, ())}

    def earlier_plans(self, coupling: Coupling) -> dict[str, Blob]:
        """By shard, the plan of the first read that may yet be needed, unless that is today's.

        Some may be regrid workers'.
        """
        record, found = self.view.components[coupling.consumer], {}
        cursors = (
            each.cursors.get(coupling.name) for each in self.members(coupling.consumer).values()
        )
        wanted = [first_wanted(coupling, record.checkpoint, each) for each in cursors if each]
        read = min(wanted, default=0)
        for shard, state in self.states.items():
            stored = stored_revisions(state.schedules).get(coupling.key, {})
            served = reads_by_revision(record, coupling, self.view.run.rewinds, stored)
            for revision in stored.keys() - {todays_revision(coupling)}:
                if read in served.get(revision, ()):
                    found[shard] = state.schedules[stored[revision]]
        return found

    def plans(self, coupling: Coupling) -> dict[str, Blob]:
        """For each of the consumer's shards that has one, the plan that it goes on by."""
        name, states = plan_name(coupling), self.states
        found = {s: state.schedules[name] for s, state in states.items() if name in state.schedules}
        found |= self.earlier_plans(coupling)
        return {s: blob for s, blob in found.items() if coupling.consumer in states[s].members}

    def schedule(self, blob: Blob) -> ShardSchedule:
        return codec.decode(self.read(blob), ShardSchedule)

    def read(self, blob: Blob) -> Buffer:
        """Raises LookupError if no copy is sound, or OSError if one that may be cannot be read."""
        if blob.data is not None:
            return blob.data
        failure: Exception = LookupError(blob.digest)
        for disk, shard, place in self._copies.get(blob.digest, ()):
            try:
                body = Body(disk.read(shard, *place, blob.size))
                if body.digest == blob.digest:
                    return body.data
            except OSError as error:
                failure = failure if isinstance(error, FileNotFoundError) else error
        raise failure

    def _listed(self) -> list[tuple[FolderDisk, dict[str, dict[int, int]]]]:
        paths = sorted(self.folder.data_dir("").glob("*/"))
        disks = [FolderDisk(heirs.newest(path)) for path in paths]
        return [(disk, disk.files()) for disk in disks]

    def _logs(
        self, listed: list[tuple[FolderDisk, dict[str, dict[int, int]]]], placement: Placement
    ) -> list[tuple[FolderDisk, list[Record]]]:
        """One that cannot be read is passed over only if another has all that was acknowledged."""
        logs, failure = [], None
        for disk, files in listed:
            try:
                if log := self._log(disk, placement.shard, files):
                    logs.append((disk, log))
            except OSError as error:
                failure = error
        synced = placement.synced and placement.closed_at == NEVER
        needed = placement.floor if synced else placement.closed_at
        if failure and not any(log[-1].state.log_index >= needed for _, log in logs):
            raise ConfigError(
                f"a copy of the steps of the ranks on {placement.shard} cannot be read, and no "
                f"other is known to have them all: {failure}"
            )
        return logs

    def _log(self, disk: FolderDisk, shard: str, files: dict[str, dict[int, int]]) -> list[Record]:
        log = read_log(disk, shard, files.get(shard, {})) or []
        if log and (
            refusal := why_old(self.view, {shard: log[-1].state}, self.folder.data_dir(""))
        ):
            raise ConfigError(refusal)
        lacked = lacked_checkpoints(self.view, {shard: log[-1].state}) if log else {}
        if lacked and not was_copied(self.folder):
            raise ConfigError(records_older_than(self.folder.data_dir("")))
        for name, record in lacked.items():
            self.mend(f"component/{name}", record)
        return log

    def _replayed(self, log: list[Record]) -> ShardState:
        state = replay(log, partial(Blob, MemoryBudget(0)))
        state.adopt(self.view.couplings)
        state.follow(self.view.run.rewinds, self.view.couplings)
        return state

    def _sound(
        self, shard: str, copies: list[tuple[FolderDisk, list[Record]]]
    ) -> Iterator[ShardState]:
        """The newest first. A blob that has rotted in one copy may be had from another."""
        for disk, log in copies:
            for digest, place in (item for record in log for item in record.places.items()):
                self._copies.setdefault(digest, []).append((disk, shard, place))
        for _, log in sorted(copies, key=lambda copy: copy[1][-1].state.log_index, reverse=True):
            state = self._replayed(log)
            try:
                for blob in freeze(state)[1]:
                    self.read(blob)
            except LookupError:
                continue
            yield state
