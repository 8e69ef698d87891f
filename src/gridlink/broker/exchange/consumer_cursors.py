"""Where the ranks of one consumer shard are, as a producer shard's near holder has heard."""

from gridlink.config.coupling import Coupling
from gridlink.wire import messages as m
from gridlink.wire.env import Peer
from gridlink.wire.records import LogIndex

Position = tuple[int, int, bool]
"""A consumer rank's first unread read, its first kept one, and whether it has closed."""


class ConsumerCursors:
    """One consumer shard's ranks that need this shard."""

    def __init__(self, needs: dict[int, list[int]]) -> None:
        self.ranks = list(needs)
        self.serves: dict[int, tuple[int, ...]] = {}
        """For each producer rank, the places in `ranks` of those that need it."""
        for place, producers in enumerate(needs.values()):
            for producer in producers:
                self.serves[producer] = *self.serves.get(producer, ()), place
        self._alike = set(self.serves.values())
        self.latest: m.Cursors | None = None
        self.log_index: LogIndex = (0, 0)
        self.common: Position | None = None
        """The one position that was given for all the ranks, if any."""
        self._slowest: dict[tuple[int, ...], list[Position]] = {}
        """Otherwise, for each set of places: the least of the open ranks' positions, and the closed
        ones'."""
        self._unasked: Peer | None = None
        """The connection of the latest report, until a later one has been asked for."""

    def update(self, peer: Peer, cursors: m.Cursors) -> None:
        self.latest, self.log_index = cursors, (cursors.origin_epoch, cursors.number)
        unread, kept, closed = cursors.unread, cursors.kept, cursors.closed
        self._unasked = peer
        self.common = (unread[0], kept[0], closed[0]) if len(unread) == 1 else None
        if self.common:
            return
        at_unread, at_kept, some_closed = unread.__getitem__, kept.__getitem__, any(closed)
        for places in self._alike:
            live = [at for at in places if not closed[at]] if some_closed else places
            found = [(min(map(at_unread, live)), min(map(at_kept, live)), False)] if live else []
            if some_closed:
                found += {(unread[at], kept[at], True) for at in places if closed[at]}
            self._slowest[places] = found

    def slowest(self, producer: int) -> list[Position]:
        """Of the ranks that need this one, which some do."""
        return [self.common] if self.common else self._slowest.get(self.serves[producer], [])

    def ask_if_holding(self, coupling: Coupling, put: int) -> None:
        """Ask once for the next report, if the last one holds this put."""
        peer, latest = self._unasked, self.latest
        unread = min(latest.unread) if peer and latest else m.ANY
        if peer and latest and unread < m.ANY and coupling.held_from(unread) <= put:
            self._unasked = None
            peer.send(m.AskCursors(*latest.way_back()))

    def needing(self, producer: int) -> list[tuple[int, int, bool]]:
        """The ranks that need this one: each with its first unread read, and if it has closed."""
        if (latest := self.latest) is None:
            return []
        places = self.serves.get(producer, ())
        if self.common:
            return [(self.ranks[at], self.common[0], self.common[2]) for at in places]
        return [(self.ranks[at], latest.unread[at], latest.closed[at]) for at in places]
