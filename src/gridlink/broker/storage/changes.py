"""What has changed in a shard's state since it was last written, and putting that together again.

Changes are a state themselves. It has only the ranks that have changed, and of those only the new
reads and digests. So a log is read without the run file or the rules that made it, and a put that
never reaches a disk does nothing for the log's sake.
"""

from collections.abc import Callable, Sequence
from itertools import takewhile

from msgspec.structs import replace

from gridlink.broker.state.blob import Blob
from gridlink.broker.state.rank_state import DIGEST, OutputState, RankState
from gridlink.broker.state.shard_state import DIGESTS, ShardState, thaw
from gridlink.broker.storage.shard_file import Record
from gridlink.config.times.periods import count_due
from gridlink.wire import messages as m

_Extent = tuple[int, list[tuple[int, int, int, int]]]
"""The next put, and for each feed its floor, its unfolded puts and cuts, and the last read."""


class Changes:
    """Follows a state from one snapshot to the next."""

    def __init__(self) -> None:
        self._epoch: int | None = None
        self._extents: dict[tuple[str, int], list[_Extent]] = {}
        self._touched: set[tuple[str, int]] = set()
        self._sizes: dict[tuple[str, int, str], int] = {}

    @property
    def step(self) -> int:
        """The bytes of one step of all ranks, as far as the snapshots have shown."""
        return sum(self._sizes.values())

    def note(self, entry: m.LogEntry) -> None:
        """Puts, releases and folds need no note: they show in the extents."""
        if entry.component:
            self._touched.add((entry.component, entry.rank))
        elif type(receipts := entry.write) is m.Receipts:
            self._touched.update((receipts.component, rank) for rank in receipts.unread)
        elif type(show := entry.write) is m.ShowPuts:
            self._touched.update(key for key in self._extents if key[0] == show.component)
        elif type(entry.write) not in (m.Sync, m.WriteBase):
            self.forget()

    def touch(self, component: str, rank: int) -> None:
        """Its cursors have changed, and not by the log."""
        self._touched.add((component, rank))

    def forget(self) -> None:
        """Only a snapshot will do next."""
        self._epoch = None

    def begin(self, state: ShardState) -> None:
        """At a snapshot."""
        self._epoch, self._touched = state.epoch, set()
        self._extents = {
            (name, rank): _extents_of(member) for name, rank, member in state.everyone()
        }
        for component, rank, member in state.everyone():
            for name, stream in member.streams.items():
                for key, feed in stream.feeds.items():
                    if pieces := feed.unfolded if state.couplings[key].reduced else feed.reads:
                        self._sizes[component, rank, name] = next(iter(pieces.values())).size

    def take(self, state: ShardState) -> ShardState | None:
        """None if it takes a snapshot to say. The result shares its parts with `state`."""
        if state.epoch != self._epoch:
            return None
        touched, self._touched = self._touched, set()
        members: dict[str, dict[int, RankState]] = {}
        for component, rank, member in state.everyone():
            old, new = self._extents.get((component, rank)), _extents_of(member)
            if old == new and (component, rank) not in touched:
                continue
            self._extents[component, rank] = new
            if old:
                streams = zip(member.streams.items(), old, strict=True)
                member = replace(member, streams={n: _since(s, at) for (n, s), at in streams})
            members.setdefault(component, {})[rank] = member
        return replace(state, members=members, couplings={}, schedules={})


def _extents_of(member: RankState) -> list[_Extent]:
    return [
        (
            s.next,
            [
                (f.floor, len(f.unfolded), len(f.cuts), next(reversed(f.reads), -1))
                for f in s.feeds.values()
            ],
        )
        for s in member.streams.values()
    ]


def _since(stream: OutputState, extent: _Extent) -> OutputState:
    feeds = {}
    for (key, feed), (*_, last) in zip(stream.feeds.items(), extent[1], strict=True):
        times = [*takewhile(last.__ne__, reversed(feed.reads))]
        feeds[key] = replace(feed, reads={time: feed.reads[time] for time in reversed(times)})
    size = count_due(stream.period, extent[0], stream.next) * DIGEST
    return replace(stream, digests=stream.digests[-size:] if size else bytearray(), feeds=feeds)


def replay(records: Sequence[Record], find: Callable[[bytes, int], Blob]) -> ShardState:
    """The state at the end of a log. `find` gives the blob for a digest and size."""
    state = thaw(records[0].frozen, find)
    for changes in (thaw(record.frozen, find) for record in records[1:] if record.frozen):
        for component, rank, member in changes.everyone():
            if old := state.member(component, rank):
                for name, stream in member.streams.items():
                    _prepend(old.streams[name], stream)
            state.members.setdefault(component, {})[rank] = member
        state = replace(
            changes, members=state.members, couplings=state.couplings, schedules=state.schedules
        )
    for _, _, member in state.everyone():
        for stream in member.streams.values():
            if not member.checkpointing:
                del stream.digests[: -DIGESTS * DIGEST]
            for feed in stream.feeds.values():
                feed.reads = {t: blob for t, blob in feed.reads.items() if t >= feed.floor}
    return state


def _prepend(old: OutputState, new: OutputState) -> None:
    if (
        len(new.digests) == count_due(new.period, old.next, new.next) * DIGEST
    ):  # or some are forgotten
        old.digests += new.digests
        new.digests = old.digests
    for key, feed in new.feeds.items():
        old.feeds[key].reads |= feed.reads
        feed.reads = old.feeds[key].reads
