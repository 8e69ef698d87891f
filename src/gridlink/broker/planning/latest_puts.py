"""A shard's answers to `RunHandle.latest`. A name that makes no sense finds nothing."""

from contextlib import suppress

import msgspec

from gridlink.broker.state.newest_pieces import Piece
from gridlink.broker.state.rank_state import OutputState
from gridlink.broker.state.shard_state import ShardState
from gridlink.wire.body import Body, Buffer


def set_aside(state: ShardState, name: str) -> Body | None:
    """For each rank: its first unsaved or withheld put, and whether the named one is here."""
    with suppress(ValueError, KeyError):
        component, output, time = name.split()
        found = {}
        for rank, member in state.members[component].items():
            stream, t = member.streams[output], int(time)
            is_here = 0 <= t < stream.withheld_from and (
                _saved(stream, t, stream.newest.set_aside(t)) is not None
                or bool(state.piece_named(f"{component} {rank} {output} {t}"))
            )
            found[rank] = min(stream.next, stream.withheld_from), is_here
        return Body.of(msgspec.msgpack.encode(found))
    return None


def take(state: ShardState, name: str) -> Buffer | None:
    with suppress(ValueError, KeyError):
        component, rank, output, time = name.split()
        stream = state.members[component][int(rank)].streams[output]
        return _saved(stream, int(time), stream.newest.take(int(time)))
    return None


def _saved(stream: OutputState, time: int, piece: Piece) -> Buffer | None:
    """Unless a rewind has abandoned it."""
    digest, data = piece
    is_saved = data is not None and time < stream.next and stream.compare(time, digest) != "differs"
    return data if is_saved else None
