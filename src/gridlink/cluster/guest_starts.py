"""When a guest's `attach` may return: once every later put is sure to be kept for it.

A put overtakes the news of a guest, so each shard that may put for it must first report the news.
"""

from collections.abc import Callable
from functools import partial

from gridlink.cluster.membership import TICK, Broker, Membership
from gridlink.cluster.metadata import ClusterMetadata
from gridlink.cluster.rank_registry import RankRegistry
from gridlink.cluster.write_batcher import WriteBatcher
from gridlink.config.coupling import Coupling
from gridlink.wire import messages as m


class GuestStarts:
    def __init__(
        self,
        view: ClusterMetadata,
        records: WriteBatcher,
        brokers: Membership,
        registry: RankRegistry,
    ) -> None:
        self._view, self._records, self._brokers, self._registry = view, records, brokers, registry
        self._floors: dict[str, dict[str, tuple[int, int]]] = {}
        """By `guest_start` and shard: the first report of each."""
        self._asking: dict[str, list[tuple[int, Callable[[m.Message], None], int]]] = {}
        """By guest: the tick at which a request came, the way back, and its ticket."""

    def hear(self, wired: m.GuestsWired) -> None:
        for start, floor in wired.floors.items():
            if coupling := self._coupling(start):
                self._floors.setdefault(start, {}).setdefault(wired.shard, floor)
                self._answer(coupling.consumer)

    def _coupling(self, start: str) -> Coupling | None:
        """If that is still its latest."""
        coupling = self._view.couplings.get(start.partition("/")[0])
        return coupling if coupling and self._view.guest_start(coupling) == start else None

    def ask(self, broker: Broker, request: m.AwaitGuestStart) -> None:
        asking = self._asking.setdefault(request.component, [])
        asking.append((self._brokers.ticks, broker.peer.send, request.ticket))
        self._answer(request.component)

    def tick(self) -> None:
        self._floors = {key: each for key, each in self._floors.items() if self._coupling(key)}
        for guest in list(self._asking):
            self._answer(guest)

    def _answer(self, guest: str) -> None:
        if not (asking := self._asking.pop(guest, None)):
            return
        couplings = [each for each in self._view.couplings.values() if each.consumer == guest]
        begins, awaited = self._registry.ranks(guest).begins if couplings else {}, []
        if couplings and not begins:
            awaited = sorted({shard for each in couplings for shard in self._awaited(each)})
            if not awaited:
                begins |= {each.key: self._begin(each) for each in couplings}
                self._records.write(f"ranks/{guest}", self._registry.ranks(guest))
        for since, send, ticket in asking:
            if awaited and (self._brokers.ticks - since) * TICK < 1:
                self._asking.setdefault(guest, []).append((since, send, ticket))
            else:
                self._records.after(partial(send, m.GuestStart(ticket, awaited, begins)))

    def _awaited(self, coupling: Coupling) -> list[str]:
        """A rank that has yet to join may do so on any shard. A new shard begins with the news."""
        view, heard = self._view, self._floors.get(self._view.guest_start(coupling), {})
        shards = view.components[coupling.producer].shards or view.placements
        unheard = (view.placements[shard] for shard in shards if shard not in heard)
        return [each.shard for each in unheard if each.complete and not each.lost]

    def _begin(self, coupling: Coupling) -> int:
        reports = self._floors.get(self._view.guest_start(coupling), {}).values()
        if sum(count for count, _ in reports) < self._view.specs[coupling.producer].ranks:
            return coupling.first
        return min(floor for _, floor in reports)
