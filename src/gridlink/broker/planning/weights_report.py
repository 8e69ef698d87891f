"""What a consumer shard knows of whether today's weights can take the place of 0.4.0's.

Producers kept steps only for the old ones. They release nothing until the shard subscribes, and it
does that only once the coordinator has chosen, so the report stays true.
"""

from collections.abc import Mapping

from gridlink.broker.epoch import ShardEpoch
from gridlink.broker.state.shard_state import ShardState
from gridlink.config.coupling import Coupling
from gridlink.plan.schedule import Change, ShardSchedule
from gridlink.plan.succession import needs_in
from gridlink.wire import messages as m

KeptReads = dict[int, tuple[int, int]]
"""By producer rank: the first read that it keeps, and the first that holds none of its puts."""


def kept_reads(state: ShardState, coupling: Coupling) -> KeptReads:
    members = state.members.get(coupling.producer, {})
    streams = {rank: member.streams[coupling.input.output] for rank, member in members.items()}
    return {
        rank: (stream.feeds[coupling.key].floor, coupling.first_from(stream.next))
        for rank, stream in streams.items()
        if coupling.key in stream.feeds
    }


def report(
    epoch: ShardEpoch,
    coupling: Coupling,
    plans: tuple[ShardSchedule, ShardSchedule],
    kept: Mapping[int, tuple[int, int]],
    gained: bool,
) -> m.ReportWeights:
    """Once a field has `gained` a meaning, the old plan is of no use, and to object is to refuse
    the input. Only a saved read is worth that."""
    old, new = (needs_in(plan.tables.values()) for plan in plans)
    record, change = epoch.view.components[coupling.consumer], plans[1].change
    found = m.ReportWeights(coupling.key, epoch.shard, epoch.view.run.fence)
    found.differs = change != Change.NONE and not gained
    if record.was_edited_earlier(coupling.name):
        unput = max((read for _, read in kept.values()), default=0)
        found.whole_from = record.weights_of(coupling.name).whole_from or unput
    doubted = found.whole_from if found.differs and change == Change.CELLS else 0
    spec = epoch.view.specs[coupling.consumer]
    must_repeat = bool(spec.outputs) and spec.replay == "exact"

    def floor(producers: set[int]) -> int:
        return max((kept[rank][0] for rank in producers if rank in kept), default=0)

    for rank in old.keys() if gained else old.keys() | new.keys():
        member = epoch.state.member(coupling.consumer, rank)
        assert member is not None
        cursor, oldest = member.cursors[coupling.name], floor(old.get(rank, set()))
        if coupling.checkpoint_every:
            wanted = coupling.first_after(record.checkpoint)
            if must_repeat and rank in old and cursor.reached > wanted:
                found.unread += [wanted, wanted + coupling.input.every]  # As if it were half made.
        else:
            wanted = max(cursor.kept, min(cursor.finished, cursor.unread))
            found.unread += [max(cursor.unread, oldest)] * (rank in old)
        whole_from = max(floor(new.get(rank, set())), doubted)
        found.lacks_cells |= max(wanted, oldest) < whole_from
    return found
