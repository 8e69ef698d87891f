"""Where the ranks of a stopped consumer go on reading one input, and what must be kept for them.

A cursor does not always say. A rank with no sources, as over land, reads at its own pace, and holds
nothing. A power cut sets cursors back, to reads that were made and have been released since.
"""

from dataclasses import dataclass

from gridlink.broker.state.rank_state import RankState
from gridlink.config.coupling import Coupling
from gridlink.errors import ConfigError
from gridlink.launch.edits.stored_run import StoredRun
from gridlink.plan.succession import needs_in
from gridlink.wire.carryover import Position
from gridlink.wire.messages import ANY


@dataclass
class Reading:
    floor: int
    """The first read that the producers keep."""
    whole_from: int
    """The first that they keep for the cells of every rank."""
    common: Position | None
    """For a new rank: that of the slowest old one with sources."""
    own: dict[int, Position]
    """For the ranks that go on from elsewhere, if they keep their cells."""

    @property
    def uneven(self) -> bool:
        """Whether each rank has to keep its cells, since some reads are kept only for those."""
        return self.floor < self.whole_from


def reading(
    stored_run: StoredRun, coupling: Coupling, gained: int | None, same_cells: bool, in_place: bool
) -> Reading:
    """Raises `ConfigError` if a read would be lost. `in_place`, ranks that are ahead stay so.

    If the consumer has `gained` checkpoints, any of its ranks may begin at that time.
    """
    output, record = coupling.input.output, stored_run.view.components[coupling.consumer]
    producers = stored_run.members(coupling.producer)
    if len(producers) < stored_run.view.specs[coupling.producer].ranks:
        producers = {}  # Their carryover stands, and has what those that joined may lack.
    floors = {
        rank: each.streams[output].feeds[coupling.key].floor for rank, each in producers.items()
    }
    needs, members = needs_of(stored_run, coupling), stored_run.members(coupling.consumer)
    needed = {p for rank in members for p in needs.get(rank, floors)} & floors.keys()
    kept = [floors[producer] for producer in needed or floors] or [0]
    whole_from = max(*kept, record.whole_from.get(coupling.name, 0))
    if len(members) < stored_run.view.specs[coupling.consumer].ranks:
        if not any(coupling.name in m.cursors for m in stored_run.ranks_of(coupling.consumer)):
            return Reading(max(kept), whole_from, None, {})
        # It is where the last edit left it. A producer rank that keeps less is not needed there.
        return Reading(min(kept), max(min(kept), record.whole_from.get(coupling.name, 0)), None, {})
    own, sourced, undone = {}, [], []
    for rank, member in members.items():
        own[rank] = position = position_of(member, coupling.name)
        if rank in needs:
            sources = [floors.get(producer, 0) for producer in needs[rank]]
        elif position[2] == ANY or member.has_closed:  # It has no plan yet, and may need any cell.
            if min(kept) < max(kept) > position[1] and not coupling.checkpoint_every:
                raise _lagging(coupling, position[1])
            sources = kept
        else:
            sources = [min(kept)] if position[1] >= min(kept) else []
        if sources:
            own[rank] = _from(position, max(sources))
            sourced.append(own[rank])
            undone.append(max(unfinished(member, coupling.name), own[rank][0]))
    common = slowest(sourced or list(own.values()))
    if coupling.checkpoint_every or gained is not None:
        restart = record.checkpoint if gained is None else gained
        start = max(coupling.first, coupling.round_up(restart))
        if needed and min(kept) <= start < whole_from:
            raise _lagging(coupling, start)
        behind = min(undone + [position[1] for position in own.values()])
        if gained is not None and sourced and behind < whole_from:
            raise _lagging(coupling, behind)
    elif sourced and same_cells and common[0] < whole_from:
        return Reading(common[0], whole_from, common, own)
    elif sourced and min(undone) < whole_from:
        raise _lagging(coupling, min(undone))
    common = _from(common, whole_from) if sourced else common
    behind_common = {r: at for r, at in own.items() if at[0] < common[0] or at[1] < common[1]}
    return Reading(whole_from, whole_from, common, own if in_place else behind_common)


def unfinished(member: RankState, input: str) -> int:
    """The first read that the rank may not be done with. It may have died just after its get."""
    cursor = member.cursors[input]
    return cursor.unread if member.closed else cursor.kept


def position_of(member: RankState, input: str) -> Position:
    cursor = member.cursors[input]
    return cursor.kept, cursor.next_read, cursor.last_start()


def slowest(positions: list[Position]) -> Position:
    """If one may be further on than its cursor says, so may all."""
    kept, unread, reaches = zip(*positions, strict=True)
    return min(kept), min(unread), ANY if ANY in reaches else min(reaches)


def _from(position: Position, floor: int) -> Position:
    kept, unread, last = position
    return max(kept, floor), max(unread, floor), max(last, floor)


def needs_of(stored_run: StoredRun, coupling: Coupling) -> dict[int, set[int]]:
    """For each consumer rank that has a plan, the producer ranks that it needs."""
    needs: dict[int, set[int]] = {}
    for shard, blob in stored_run.plans(coupling).items():
        needs |= {rank: set() for rank in stored_run.states[shard].members[coupling.consumer]}
        needs |= needs_in(stored_run.schedule(blob).tables.values())
    return needs


def _lagging(coupling: Coupling, start: int) -> ConfigError:
    return ConfigError(
        f'some ranks of {coupling.consumer} have yet to get "{coupling.name}" at t={start}, or '
        "to finish with it, and it is no longer kept for the cells of the others. First run it as "
        "it was until all its ranks are at one read."
    )
