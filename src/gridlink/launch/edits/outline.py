"""What a component's ranks will have once they take their carryover, without the steps' bytes."""

from collections.abc import Mapping, Sequence

from gridlink.broker.state import cuts
from gridlink.broker.state.blob import Blob, MemoryBudget
from gridlink.broker.state.carryover import retention
from gridlink.broker.state.cursor import Cursor
from gridlink.broker.state.rank_state import OutputState, RankState
from gridlink.config.coupling import Coupling, couplings
from gridlink.config.edits import is_same_input
from gridlink.wire.carryover import ComponentCarryover, Position


def outline(
    carried: ComponentCarryover,
    component: str,
    wired: Mapping[str, Coupling],
    rewinds: Sequence[int],
) -> list[RankState]:
    """A state for each place that ranks go on from. Inputs that are new to it are left out."""
    were = couplings(carried.components) if carried.components else wired
    same = {key: each for key, each in wired.items() if is_same_input(were.get(key), each)}
    nothing = Blob(MemoryBudget(0), b"", 0)

    def rank(positions: Mapping[str, Position]) -> RankState:
        member = RankState(nothing, {}, {}, checkpointing=False)
        for key, coupling in same.items():
            if coupling.consumer == component and (position := positions.get(coupling.name)):
                member.cursors[coupling.name] = Cursor(coupling.input.every, *position)
            kept = carried.streams.get(output := coupling.input.output)
            if coupling.producer == component and kept and key in kept.feeds:
                empty = OutputState(coupling.output.every, kept.next)
                stream = member.streams.setdefault(output, empty)
                stream.feeds[key] = retention(kept.feeds[key], lambda _: nothing)
        for cut in rewinds[carried.standing.history :]:
            cuts.rewind(same, component, member, cut)
        return member

    common = carried.standing.cursors
    return [rank(common), *(rank(common | own.cursors) for own in carried.own.values())]
