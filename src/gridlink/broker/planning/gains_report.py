"""What a shard's log says of the `vectors` and `extensive` that the run has gained since."""

from collections.abc import Mapping, Sequence
from contextlib import suppress
from functools import partial

import msgspec

from gridlink.broker.disk import Disk
from gridlink.broker.state.blob import Blob, MemoryBudget
from gridlink.broker.storage.changes import replay
from gridlink.broker.storage.shard_file import Record
from gridlink.config.coupling import Coupling
from gridlink.plan import codec
from gridlink.plan.schedule import ShardSchedule
from gridlink.plan.vectors_and_totals import last_plan
from gridlink.wire import messages as m
from gridlink.wire.body import Body


class _Wiring(msgspec.Struct):
    """The part of a `ShardState` that is quick to decode."""

    couplings: dict[str, Coupling] = {}


def stored_couplings(log: Sequence[Record]) -> dict[str, Coupling]:
    return msgspec.msgpack.decode(log[0].frozen, type=_Wiring).couplings if log else {}


def report(
    disk: Disk, shard: str, log: Sequence[Record], couplings: Mapping[str, Coupling]
) -> dict[str, m.UntakenGain]:
    """By coupling. It is empty unless this job is the shard's first with a gain."""
    gaining = [
        old
        for key, old in stored_couplings(log).items()
        if _meanings(couplings.get(key, old)) != _meanings(old)
    ]
    if not gaining:
        return {}
    state = replay(log, partial(Blob, MemoryBudget(0)))
    places = {digest: place for record in log for digest, place in record.places.items()}

    def read(blob: Blob) -> ShardSchedule | None:
        with suppress(OSError, KeyError):
            body = Body(disk.read(shard, *places[blob.digest], blob.size))
            if body.digest == blob.digest:
                return codec.decode(body.data, ShardSchedule)
        return None

    found = {}
    for old in gaining:
        members = state.members.get(old.consumer, {})
        if (blob := last_plan(state.schedules, old)) and (plan := read(blob)):
            members = {rank: each for rank, each in members.items() if plan.senders.get(rank)}
        unread = sorted({member.cursors[old.name].unread for member in members.values()})
        found[old.key] = m.UntakenGain(unread)
    return found


def _meanings(coupling: Coupling) -> set[object]:
    """Those that change values, as `extensive = false` does not."""
    totals = (name for name, field in coupling.fields.items() if field.extensive)
    return {*coupling.vectors, *totals}
