"""The bundles of one read as they come in, and whom each consumer rank still waits for."""

from collections.abc import Iterable

from gridlink.config.coupling import Coupling
from gridlink.plan.packing import Tray
from gridlink.plan.schedule import Intake
from gridlink.wire import messages as m
from gridlink.wire.body import Body


class Read:
    def __init__(self, coupling: Coupling, intake: Intake) -> None:
        self._intake = intake
        self.tray = Tray(coupling, intake)
        self.missing: dict[int, set[str]] = {}
        """For each rank that was pulled for, the shards that have not answered."""
        self.addresses: dict[int, tuple[int, str]] = {}

    def expect(self, ranks: Iterable[int]) -> list[int]:
        """Those of these ranks that have yet to be pulled for."""
        fresh = [rank for rank in ranks if rank not in self.missing]
        for rank in fresh:
            self.missing[rank] = set(self._intake.senders[rank])
        return fresh

    def waiting_for(self, shard: str) -> list[int]:
        return [rank for rank, left in self.missing.items() if shard in left]

    def add(self, bundle: m.Bundle, body: Body) -> list[int]:
        """The ranks that lacked only this bundle."""
        shard, complete = bundle.origin, []
        self.tray.add(shard, bundle.ranks, body.data)
        self.addresses.update(bundle.addresses)
        for rank in bundle.ranks or self._intake.tables[shard].needs:
            if missing := self.missing.get(rank):
                missing.discard(shard)
                if not missing:
                    complete.append(rank)
        return complete
