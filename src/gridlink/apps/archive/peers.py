"""How far the archiver's other ranks have read one input, by the run's own record.

A mark that was in a draft before this rank joined may be of a history that a restored backup has
abandoned. It is of this one if the rank that owns those cells has since come past that read,
because a rank withdraws the marks that lie ahead of it before its first get.
"""

from collections.abc import Callable
from contextlib import suppress
from math import inf

from gridlink import Link, RunHandle
from gridlink.apps.archive.sourceless import sourceless_ranks
from gridlink.errors import RunStopped, Timeout


class Peers:
    def __init__(
        self, handle: RunHandle, link: Link, name: str, share: Callable[[int], range]
    ) -> None:
        self._handle, self._link, self._name = handle, link, name
        self._shares = [share(rank) for rank in range(link.spec.ranks)]
        self._unread: dict[int, float] = {}
        self._sourceless: set[int] | None = None
        self.run = link.run_id and link.run_id + handle.crossing
        """Whose withdrawals count. Empty in a replay."""

    def sourceless(self) -> set[int]:
        """It waits until the input is planned."""
        if self._sourceless is None:
            self._sourceless = sourceless_ranks(self._handle, self._link.component, self._name)
        return self._sourceless

    def owners(self, band: range) -> set[int]:
        """Without those known to have no sources, whose cells are the same in every history."""
        owners = {rank for rank, share in enumerate(self._shares) if shared(share, band)}
        return owners.difference(self._sourceless or ())

    def unread(self, band: range) -> float:
        """The first read that an owner of these cells lacked, when the run was last asked."""
        return min((self._unread.get(rank, -inf) for rank in self.owners(band)), default=inf)

    def has_withdrawn(self) -> None:
        """This rank has, so the rest of its own marks count."""
        self._unread[self._link.rank] = inf

    def ask(self) -> None:
        """An answer that is stale or missing only makes a draft wait for the next."""
        with suppress(Timeout, RunStopped):
            for rank in self._handle.status().ranks:
                if rank.component == self._link.component:
                    parts = [t for n, t in rank.inputs.items() if n.partition(".")[0] == self._name]
                    unread = inf if rank.state == "closed" else min(parts, default=-inf)
                    self._unread[rank.rank] = max(unread, self._unread.get(rank.rank, -inf))


def shared(one: range, other: range) -> range:
    return range(max(one.start, other.start), min(one.stop, other.stop))
