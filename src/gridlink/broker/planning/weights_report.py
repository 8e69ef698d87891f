"""What a consumer shard knows of the read from which today's weights can replace its stored ones.

Producers kept steps only for the stored ones. They release nothing until the shard subscribes, and
it neither does that nor serves a read until the changeover is agreed. So the report stays true.
Ranks may put and close meanwhile, so it goes by what they had done before today's weights.
"""

from collections.abc import Collection, Mapping
from typing import NamedTuple

from msgspec import UNSET

from gridlink.broker.epoch import ShardEpoch
from gridlink.broker.state.cursor import Cursor
from gridlink.config.coupling import Coupling
from gridlink.config.spec import ComponentSpec
from gridlink.plan.schedule import Change, ShardSchedule
from gridlink.plan.succession import needs_in
from gridlink.plan.vectors_and_totals import has_plain_bearings
from gridlink.upgrade.weights import may_have_filled_cells
from gridlink.wire import messages as m

_GAINED = (
    "has gained `vectors` or `extensive`, and so today's weights, which need cells that were not "
    "kept of its saved steps. Nothing is lost. Stop the run, take the gain out of the run file, "
    "and put it back after a job that has gone past those steps."
)
_UNPLANNED = (
    "has no stored plan for the ranks on {shard}, and was read with weights that this release may "
    "correct. Its read at t={time} would have both. Nothing is lost. Go back before that read "
    "with `gridlink rewind`, or rename the input. Or, before any other input is read, run one more "
    "job with the earlier release, in which every rank gets this one."
)

KeptReads = dict[int, tuple[int, int]]
"""By producer rank: the first read that it keeps, and the first that never had any of its puts."""


class Outgoing(NamedTuple):
    """The plan that today's takes over from."""

    revision: int
    schedule: ShardSchedule
    is_usable: bool
    """It is not, once a field has gained another meaning."""
    stays: bool = False
    """For good, since it keeps a total that today's would not."""


def kept_reads(epoch: ShardEpoch, coupling: Coupling) -> KeptReads:
    state, found = epoch.state, {}
    checkpoint = state.checkpoints_at_loss.get(coupling.consumer, 0)
    has_unlisted_puts = state.recovered and not (state.loss_traced or state.syncs_reads)
    for rank, member in state.members.get(coupling.producer, {}).items():
        stream = member.streams[coupling.input.output]
        unput = coupling.first_from(stream.inherited)
        if has_unlisted_puts and coupling.checkpoint_every:
            unput = max(unput, coupling.first_from(coupling.overdue_from(checkpoint)))
        if feed := stream.feeds.get(coupling.key):
            found[rank] = feed.floor, unput
    return found


def report(
    epoch: ShardEpoch,
    coupling: Coupling,
    outgoing: Outgoing | None,
    todays: ShardSchedule,
    kept: Mapping[int, tuple[int, int]],
) -> m.ReportWeights:
    new = needs_in(todays.tables.values())
    old = needs_in(outgoing.schedule.tables.values()) if outgoing else new
    record = epoch.view.components[coupling.consumer]

    def floor(producers: Collection[int]) -> int:
        return max((kept[rank][0] for rank in producers if rank in kept), default=0)

    def unput(producers: Collection[int]) -> int:
        return max((kept[rank][1] for rank in producers if rank in kept), default=0)

    found = m.ReportWeights(coupling.key, epoch.shard, epoch.view.run.fence, todays.refusal)
    found.has_sums = todays.has_sums or coupling.input.merge_begins is not UNSET
    if outgoing and may_have_filled_cells(record, coupling.name, outgoing.revision):
        found.whole_from = record.weights_of(coupling.name).whole_from or unput(kept)
    if is_usable := outgoing is not None and outgoing.is_usable:
        found.differs = bool(todays.change or todays.refusal)
        found.kept_from = found.whole_from if todays.change == Change.CELLS else 0
        found.kept_from = m.ANY if outgoing and outgoing.stays else found.kept_from
        if outgoing and has_plain_bearings(coupling, outgoing.revision):
            found.differs = True
            if coupling.reduced:  # Its totals have no components.
                found.kept_from = max(found.kept_from, unput(kept))
    for rank in old.keys() | new.keys() if is_usable else old:
        member = epoch.state.members[coupling.consumer][rank]
        cursor, had, has = member.cursors[coupling.name], old.get(rank, set()), new.get(rank, set())
        has_forgotten = cursor.inherited == m.ANY
        unrecorded = cursor.reached + cursor.every if has_forgotten else cursor.inherited
        if has_forgotten and not outgoing and epoch.state.recovered_in == len(epoch.state.rewinds):
            found.lost_its_plan = keeps_its_weights(epoch.view.specs[coupling.consumer])
        forgotten = unput(had | has) if member.recovered else 0
        found.made = max(found.made, cursor.reached)
        found.perhaps_made = max(found.perhaps_made, unrecorded, forgotten)
        if floor(has) > floor(had):
            found.kept_from = max(found.kept_from, floor(has))
        wanted = first_wanted(coupling, record.checkpoint, cursor)
        if not (outgoing or coupling.checkpoint_every):  # It has made no read to ask for again.
            wanted = cursor.unread
        found.wanted = min(found.wanted, max(wanted, floor(had)))
    if not is_usable and found.wanted < m.ANY:
        why = _GAINED if outgoing else _UNPLANNED.format(shard=epoch.shard, time=found.wanted)
        found.unserved = f"{coupling.key} {why}"
    return found


def keeps_its_weights(consumer: ComponentSpec) -> bool:
    """Whether a read that one of its ranks has made must never have other weights."""
    return not consumer.checkpoint_every or (bool(consumer.outputs) and consumer.replay == "exact")


def first_wanted(coupling: Coupling, checkpoint: int, cursor: Cursor) -> int:
    """The first read that a rank may need again."""
    if coupling.checkpoint_every:
        return coupling.first_after(checkpoint)
    if coupling.input.read_every:
        return max(coupling.needed_with(cursor.kept), coupling.first_at(cursor.early))
    return max(cursor.kept, min(cursor.finished, cursor.unread))
