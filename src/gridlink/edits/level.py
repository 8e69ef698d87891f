"""The one rule for edits: a run is edited only where it stands *level*.

There each output's ranks are at one step, each input's are at one read, and no model has anything
to replay. Ranks that nobody reads, or that have no sources, may be anywhere. So may
those of a mere reader that a rewind has left apart, in an input that the edit leaves alone.
"""

from collections.abc import Collection, Iterable
from itertools import product

from msgspec.structs import replace

from gridlink.broker.planning.weights_report import first_wanted
from gridlink.broker.state.rank_state import RankState
from gridlink.broker.state.shard_state import ShardState
from gridlink.config.coupling import Coupling, inputs_of
from gridlink.config.cuts import cannot_go_back
from gridlink.config.edits.earlier_fields import Reads
from gridlink.config.edits.effects import keeps_its_reads
from gridlink.config.edits.history import first_initial_read
from gridlink.config.spec import RunSpec, own_program
from gridlink.edits.plans import Needs, goes_by_one, needs_of
from gridlink.errors import ConfigError
from gridlink.folder import map_digests
from gridlink.folder.made_reads import unfinished
from gridlink.folder.stored_run import StoredRun
from gridlink.wire.carryover import Position
from gridlink.wire.horizons import gets_name, output_name
from gridlink.wire.messages import ANY


def uneven(how: str) -> ConfigError:
    return ConfigError(
        f"{how}. A run can be edited only at a consistent stop, so rewind, or finish the job. "
        "`gridlink rewind` goes back to the last common checkpoint. To finish the job, run it "
        "without the edit until each component's ranks have closed at one step, and at a "
        "checkpoint if it takes any."
    )


class Level:
    """Where a stopped run stands, as far as the edited `run` goes on. Raises `ConfigError`."""

    def __init__(
        self, stored_run: StoredRun, run: RunSpec, same_cells: bool, same_masks: bool = False
    ) -> None:
        self._same_masks = same_masks
        self.stored_run, self.run, self._same_cells = stored_run, run, same_cells
        self._view = view = stored_run.view
        renewed = set() if run is view.spec else stored_run.namesakes() & run.components.keys()
        if putting := [name for name in renewed if view.specs[name].outputs]:
            raise ConfigError(f"{min(putting)} is an earlier component of that name, and detached.")
        staying = {n: spec for n, spec in view.spec.components.items() if n not in renewed}
        self.stored = replace(view.spec, components=staying)
        """The run as it was, without the components that only share their names with new ones."""
        self.known = [name for name in run.components if name in staying]
        for name in self.known:
            if view.components[name].registration == "sealed" and not stored_run.has_joined(name):
                raise ConfigError(
                    f"a crash has made the brokers forget some ranks of {name}. First let them "
                    "join again as they were."
                )
        self.archivers = {name for name in run.components if self._is_archiver(name)}
        self.inputs = {
            key: each
            for key, each in view.couplings.items()
            if each.consumer in self.known
            if each.name.partition(".")[0] in inputs_of(run.components, each.consumer)
        }
        """As they were, those that the edited run has too."""
        self._needs: dict[str, Needs] = {}
        self.puts: dict[str, dict[str, int]] = {name: {} for name in view.spec.components}
        """The next, by component and output."""
        self.reads: dict[str, Reads] = {}
        self.positions: dict[str, Position] = {}
        self.idle: dict[str, dict[int, Position]] = {}
        """By input, the ranks that go on from elsewhere: they have no sources, or are `ahead`."""
        self.ahead: dict[str, set[int]] = {}
        """By input, those with sources that have made more reads than the slowest."""
        for name, spec in view.spec.components.items():
            self.puts[name] = {output: self._next_put(name, output) for output in spec.outputs}
        for coupling in self.inputs.values():
            self._find_reads(coupling)
            self._refuse_reads_of_a_lost_member(coupling)
        self._refuse_lost_puts()
        self.goes_on = {name: self._goes_on(name) for name in self.known}
        """The time at which each component does."""
        self.time = self._time()
        """That of the models which are furthest on."""

    def needs(self, coupling: Coupling) -> Needs:
        if coupling.key not in self._needs:
            gone = () if self.moves(coupling.consumer) else self._gone(coupling)
            found = needs_of(self.stored_run, coupling).items()
            self._needs[coupling.key] = {rank: own for rank, own in found if rank not in gone}
        return self._needs[coupling.key]

    def needed(self, couplings: Iterable[Coupling]) -> set[int]:
        """The producer's ranks that these read."""
        return {rank for each in couplings for own in self.needs(each).values() for rank in own}

    def is_timeless(self, name: str) -> bool:
        view = self._view
        return view.components[name].timeless or own_program(view.specs[name]) == "stand-in"

    def pins_cells(self, coupling: Coupling, whole_from: int) -> bool:
        """Whether its reads are kept only for ranks with the cells that they have now."""
        lacks_cells = whole_from > self.reads[coupling.key].unfinished
        return coupling.key in self.ahead or (lacks_cells and bool(self._gone(coupling)))

    def _gone(self, coupling: Coupling) -> Collection[int]:
        """The consumer's ranks that have detached, and are owed nothing."""
        return () if coupling.has_ended else self._view.components[coupling.consumer].detached_ranks

    def moves(self, name: str) -> bool:
        """Whether its ranks may take each other's cells."""
        ranks = len(self.stored_run.ranks(name))
        return not self._same_cells or ranks != self.run.components[name].ranks

    def _stays(self, old: Coupling) -> bool:
        """Whether a read that only some ranks have made will mean the same to the rest."""
        name, spec, stored = old.consumer, self.run.components[old.consumer], self._view.spec
        is_model = spec.outputs or spec.checkpoint_every or old.checkpoint_every
        if is_model or old.input.read_every or self.moves(name) or not self._same_masks:
            return False
        is_remapped = old.key in map_digests.rewritten(self.run, self.stored_run.folder)
        if is_remapped or goes_by_one(self.stored_run, old):
            return False
        return keeps_its_reads(stored, self.run, name, old.name.partition(".")[0])

    def _is_archiver(self, name: str) -> bool:
        """What a program said when it joined holds only for the same command."""
        old, spec = self._view.spec.components.get(name), self.run.components[name]
        said_so = old and old.command == spec.command and self._view.components[name].archives
        return own_program(spec) == "archive" or bool(said_so)

    def _replays_from(self, name: str) -> int:
        """A model that keeps its first puts may replay them with other values."""
        is_model = not (name in self.archivers or self.is_timeless(name))
        replays = is_model and self._view.specs[name].checkpoint_every
        is_bound = replays and self.run.components[name].replay != "keep-first"
        return self._view.restart_time(name) if is_bound else ANY

    def _has_to_replay(self, name: str, what: str) -> ConfigError:
        view = self._view
        fixed = (n for n in cannot_go_back(view.spec.components) if not self.is_timeless(n))
        way = ' (if you can do neither of the following, give it replay = "keep-first")'
        way *= any(view.specs[each].outputs for each in fixed)
        return uneven(f"{name} has {what} past its restart_time, t={view.restart_time(name)}{way}")

    def _next_put(self, name: str, output: str) -> int:
        spec, ranks = self._view.specs[name].outputs[output], self.stored_run.ranks(name)
        streams = {rank: member.streams[output] for rank, member in ranks.items()}
        nexts = {each.next for each in streams.values()} or {
            self.stored_run.first_put(name, output)
        }
        fed = [c for c in self.inputs.values() if (c.producer, c.input.output) == (name, output)]
        if name not in self.known or output not in self.run.components[name].outputs:
            return min(nexts)
        if self.stored_run.has_begun_in_part(name):
            raise uneven(f"some ranks of {name} have put steps, and others have yet to join")
        read = [*streams] if len(nexts) == 1 else streams.keys() & self.needed(fed)
        times = {streams[rank].next for rank in read}
        if len(times) > 1:
            raise uneven(
                f'some ranks of {name} stopped before their put of "{output}" at t={min(times)}, '
                f"and others before t={max(times)}"
            )
        grafted = (t for rank in read for feed in streams[rank].feeds.values() for t in feed.grafts)
        since = self._replays_from(name)
        since = since if since == ANY else spec.boundary(since)
        if times and max([min(times) - spec.every, *grafted]) >= since:
            raise self._has_to_replay(name, f'steps of "{output}"')
        return min(times or nexts)

    def _find_reads(self, coupling: Coupling) -> None:
        key, name, consumer = coupling.key, coupling.name, coupling.consumer
        everyone = self.stored_run.ranks(consumer)
        ranks = {rank: each for rank, each in everyone.items() if rank not in self._gone(coupling)}
        start = coupling.first_after(self._view.restart_time(consumer))
        self.reads[key] = Reads(*[start if coupling.checkpoint_every else coupling.first] * 3)
        if not ranks:
            return
        own = self._positions(coupling, ranks)
        sourced = own.keys() if len({*own.values()}) == 1 else own.keys() & self.needs(coupling)
        moves = self.moves(consumer)
        if consumer in self.archivers and moves:  # Even a rank over land has a share of each file.
            sourced = own.keys()
        slowest = min((own[rank][1] for rank in sourced), default=0)
        ahead, rewinds = {r for r in sourced if own[r][1] > slowest}, self._view.run.rewinds
        is_before_cut = rewinds and slowest < coupling.first_after(rewinds[-1])
        if ahead and is_before_cut and self._stays(coupling):
            self.ahead[key], sourced = ahead, sourced - ahead
        kept, unread, reaches = zip(*(own[rank] for rank in sourced or own), strict=True)
        # If one may be further on than its cursor says, so may all.
        self.positions[key] = min(kept), min(unread), ANY if ANY in reaches else min(reaches)
        if coupling.checkpoint_every:
            made = max((ranks[rank].cursors[name].unread for rank in sourced), default=0)
            level = coupling.unread_at(self._view.restart_time(consumer))
            if made > level and self._replays_from(consumer) != ANY and not coupling.has_ended:
                raise self._has_to_replay(consumer, f'reads of "{name}"')
            return
        if sourced and min(unread) < max(unread):
            raise uneven(
                f'only some ranks of {consumer} have made the read of "{name}" at t={min(unread)}'
                " (a rewind helps only if it goes back before that read; if the others cannot make "
                "it, give that input a new name)"
            )
        undone = (max(unfinished(ranks[rank], name), own[rank][0]) for rank in sourced or own)
        self.reads[key] = Reads(min(kept), min(undone), min(unread))
        if coupling.input.read_every:  # It takes the puts around its next get again.
            cursors = (ranks[rank].cursors[name] for rank in sourced or own)
            self.reads[key] = Reads(*[min(first_wanted(coupling, 0, c) for c in cursors)] * 3)
        self.idle[key] = {} if moves else {r: at for r, at in own.items() if r not in sourced}

    def _refuse_reads_of_a_lost_member(self, coupling: Coupling) -> None:
        """Steps are carried over by their producer's next join, and it will make none."""
        view, unread = self._view, self.reads[coupling.key].unfinished
        is_owed = view.has_member(coupling, unread) and view.components[coupling.consumer].is_fed
        if is_owed and view.is_lost(coupling.producer) and not view.is_lost(coupling.consumer):
            raise ConfigError(
                f"{coupling.consumer} has yet to get the steps of {coupling.producer} at "
                f"t={unread}, and that member is lost. First let a job make that read."
            )

    def _positions(self, coupling: Coupling, ranks: dict[int, RankState]) -> dict[int, Position]:
        """A power cut sets cursors back, to reads that were made and have been released since."""
        floors = {rank: feed.floor for rank, feed in self.stored_run.feeds(coupling).items()}
        found = {}
        for rank, member in ranks.items():
            cursor, floor = member.cursors[coupling.name], 0
            if cursor.kept < max(floors.values(), default=0):
                sources = self.needs(coupling).get(rank, ())
                floor = max((floors.get(source, 0) for source in sources), default=0)
            reach = cursor.last_start()
            found[rank] = max(cursor.kept, floor), max(cursor.next_read, floor), max(reach, floor)
        return found

    def _refuse_lost_puts(self) -> None:
        """Others may have read the puts that a power cut took, so those must be replayed."""
        states = *self.stored_run.states.values(), *self.stored_run.states_of_carryovers.values()
        for state, coupling in product(states, self.inputs.values()):
            name, output = coupling.producer, coupling.input.output
            spec, members = self.run.components.get(name), state.members.get(name, {})
            if not (spec and members):
                continue
            self._refuse_lost_reads(coupling, state)
            # An old shard has no list of them. But nobody has read a put that had to wait.
            unread = ANY if state.has_unknown_loss and not state.knows_horizons else 0
            if unread and coupling.checkpoint_every:
                checkpoint = state.checkpoints_at_loss.get(coupling.consumer)
                unread = ANY if checkpoint is None else coupling.overdue_from(checkpoint)
            is_behind = any(
                member.streams[output].next
                <= max([unread - 1, *state.lost.get(output_name(name, rank, output), ())])
                for rank, member in members.items()
            )
            is_unsure = spec.replay == "exact" and (is_behind or state.cannot_compare(name, spec))
            if is_unsure or state.needs_rewind(spec):
                way = ' (if you know that it has made them again, say replay = "keep-first")'
                raise uneven(
                    f"a power cut may have taken puts of {name} that {coupling.consumer} has read"
                    + way * bool(unread and is_unsure)
                )

    def _refuse_lost_reads(self, coupling: Coupling, source: ShardState) -> None:
        """An edit carries no horizon over, so it would lift a reader's refusal."""
        reader = self.run.components.get(name := coupling.consumer)
        if not source.losses or reader is None or reader.lost_reads == "accept":
            return
        for state in self.stored_run.states.values():
            for rank, member in state.members.get(name, {}).items():
                sources = source.members[coupling.producer].keys()
                losses = source.lost_from(coupling, sources & self.needs(coupling).get(rank, ()))
                lost = state.horizons.first_lost(
                    gets_name(name, rank, coupling.name), coupling, losses
                )
                if lost and member.lost_reads != "accept":
                    raise uneven(
                        f"a power cut has taken puts of {coupling.producer} that {name} may have "
                        f'read (to keep those reads, give {name} lost_reads = "accept")'
                    )

    def _goes_on(self, name: str) -> int:
        old, new = self._view.specs[name], self.run.components[name]
        if old.checkpoint_every:
            return self._view.restart_time(name)
        inputs = [each for each in self._view.couplings.values() if each.consumer == name]
        inputs = [each for each in inputs if self._view.lost_from(each) is None] or inputs
        staying = [each for each in inputs if each.key in self.inputs]
        puts, reads = self.puts[name], [*map(self._unread, staying or inputs)]
        if not new.checkpoint_every:
            times = [each.time for each in self.stored_run.ranks(name).values() if each.time]
            return min(puts.values(), default=max(min(reads, default=0), min(times, default=0)))
        if any(c.input.read_every for c in staying) or any(o.ahead for o in old.outputs.values()):
            raise ConfigError(
                f"{name} cannot gain checkpoint_every, since with `between` its calls do not show "
                "where it stopped. Begin a new run with run.begin."
            )
        time = min([*puts.values(), *(reads if staying or not puts else ())], default=0)
        # A model may put at the end of its step, and so before the checkpoint of that time.
        has_put = any(put - old.outputs[each].every > time for each, put in puts.items())
        has_read = any(self.reads[c.key].next > max(c.first, c.round_up(time)) for c in staying)
        if has_put or has_read:
            raise uneven(
                f"{name} gains checkpoint_every, and only some of its calls are at t={time}"
            )
        return time

    def _unread(self, coupling: Coupling) -> int:
        """The reads of its `initial` file count too."""
        members = self.stored_run.ranks(coupling.consumer).values()
        cursors = [each.cursors[coupling.name] for each in members]
        unread = min((each.unread for each in cursors), default=coupling.first)
        unread = self.reads[coupling.key].next if coupling.key in self.reads else unread
        inputs = inputs_of(self._view.spec.components, coupling.consumer)
        whole = inputs[coupling.name.partition(".")[0]]
        early = min((each.early for each in cursors), default=0)
        # An old shard has no note of these reads, and an edit may have added the file.
        has_begun = any(each.time for each in members)
        if whole.input.initial and unread == whole.first and (early or not has_begun):
            start = max(early, first_initial_read(whole))
            return next((t for t in whole.initial_reads if t >= start), unread)
        return unread

    def _is_apart(self, name: str) -> bool:
        """Whether it is a reader that an edit gave checkpoints, and has yet to come to a cut."""
        view, spec = self._view, self._view.specs[name]
        is_ahead = view.last_cut() < self.goes_on[name] == view.components[name].inherited
        return spec.restarts_at_cut and not spec.outputs and (is_ahead or view.is_behind_edit(name))

    def _time(self) -> int:
        view, specs = self._view, self.run.components
        active = [n for n in self.known if specs[n].outputs or not view.components[n].detached]
        active = [name for name in active if not view.is_lost(name)]
        restarts = {
            self.goes_on[name]: name
            for name in active
            if (view.specs[name].checkpoint_every and not self._is_apart(name))
            or (specs[name].checkpoint_every and self.puts[name])
        }
        if self.run.rewinds_by_itself and len(restarts) > 1:
            raise uneven(
                f"{restarts[max(restarts)]} did not stop at t={min(restarts)} with the others, "
                'and recover = "together" has every job begin at a cut'
            )
        models = [name for name in active if self.puts[name] and not self.is_timeless(name)]
        others = [name for name in active if not self.is_timeless(name)]
        return max([self.run.begin, *(restarts or map(self.goes_on.__getitem__, models or others))])
