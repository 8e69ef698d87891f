"""What a shard learns from its holders' disks when it comes back without its last writes."""

import logging
from collections.abc import Iterable, Mapping, Sequence

from gridlink.broker.state.blob import Blob, MemoryBudget
from gridlink.broker.state.shard_state import ShardState
from gridlink.broker.storage.horizon_log import StoredHorizons
from gridlink.broker.storage.put_log import LoggedPut
from gridlink.upgrade.digests import Digests
from gridlink.wire import messages as m
from gridlink.wire.records import Placement

log = logging.getLogger(__name__)


def replay_puts(
    state: ShardState, puts: Iterable[LoggedPut], pieces: Mapping[bytes, Blob], memory: MemoryBudget
) -> bool:
    """Apply those that follow on from the state. False if any lies beyond a put that is lacking.

    One that is not in `pieces` gets an empty blob.
    """
    is_whole = True
    for put in sorted(puts, key=lambda each: each.time):
        if member := state.member(put.component, put.rank):
            is_whole &= put.time <= member.streams[put.output].next
            if put.time == member.streams[put.output].next:
                piece = pieces.get(put.digest) or Blob(memory, put.digest, put.size)
                state.put(member, m.Put(put.output, put.time), piece)
    return is_whole


def pass_made_reads(state: ShardState) -> None:
    """The cursors on disk are a dozen steps old. An exact horizon shows the gets that returned."""
    for name, (_, time) in state.horizons.exact.items():
        component, rank, input = name.split()
        if (member := state.member(component, int(rank))) and input in member.cursors:
            member.cursors[input].keep_from(time)


def take_in_horizons(state: ShardState, placement: Placement, *disks: StoredHorizons) -> None:
    """Record the loss of its puts, and mark the reads that its ranks may have made.

    One whole log of horizons is enough, since no get returns before both disks have answered.
    """
    for disk in disks:
        if disk.horizons:
            state.horizons.merge(disk.horizons)
    if placement.start != "logs":
        _note_loss(state, placement, disks)
    state.note_gets(state.horizons.last_reads())
    if placement.start != "logs":  # Otherwise a get that was confirmed may yet return.
        state.horizons.ahead = {}


def _note_loss(state: ShardState, placement: Placement, disks: Sequence[StoredHorizons]) -> None:
    are_listed = _take_in_digests(state, [disk.digests for disk in disks if disk.digests])
    had_no_unknown_loss = state.loss_traced
    state.loss_traced &= are_listed and placement.traced and not state.untraced
    is_whole = any(disk.whole for disk in disks)
    if not are_listed:
        state.note_loss()
        if placement.traced and not is_whole and state.recovered_in == len(state.rewinds):
            log.error("%s: no disk says how far its ranks had read", placement.shard)
            state.horizons.give_up(state.generation)
    state.knows_horizons = is_whole and had_no_unknown_loss and not state.horizons.are_unknown


def _take_in_digests(state: ShardState, found: list[Digests]) -> bool:
    """Whether an earlier release has listed every lost put. Either of its two logs could lag."""
    merged = Digests()
    for each in found:
        merged.merge(each)
    state.note_lost(merged.puts)
    state.note_gets(merged.gets)
    return sum(each.whole for each in found) == 2
