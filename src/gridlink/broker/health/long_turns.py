"""Notices, or foresees, that a broker's own work keeps it from its heartbeats, as a huge shard may.

The coordinator then gives it longer to answer. If it moved the shard, the next holder would have
the same work, and pass for dead in turn.
"""

from collections.abc import Callable, Iterable

from gridlink.broker.state.shard_state import ShardState

_LATE, _COMPUTED = 1.0, 0.5
"""The least seconds between two looks, and of processor time in them. A frozen broker uses none."""
_REMEMBERED = 300.0
PIECES_A_SECOND = 250_000
"""That one turn can encode for a snapshot, on a core that it has a quarter of."""


class LongTurns:
    def __init__(self, now: Callable[[], float], computed: Callable[[], float]) -> None:
        self._now, self._computed = now, computed
        self._last = now(), computed()
        self._longest = self._until = 0.0
        self._foreseen = 0

    def foresee(self, states: Iterable[ShardState | None]) -> None:
        pieces = sum(
            len(kept.reads) + len(kept.unfolded)
            for state in filter(None, states)
            for _, _, member in state.everyone()
            for stream in member.streams.values()
            for kept in stream.feeds.values()
        )
        self._foreseen = pieces // PIECES_A_SECOND

    def look(self) -> float:
        """At each tick. Gives the seconds of the longest, until there has been none for a while."""
        (then, before), self._last = self._last, (now := self._now(), computed := self._computed())
        if now - then > _LATE and computed - before > _COMPUTED:
            self._longest, self._until = max(self._longest, now - then), now + _REMEMBERED
        elif now > self._until:
            self._longest = 0.0
        return max(self._longest, self._foreseen)
