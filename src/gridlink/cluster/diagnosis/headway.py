"""When each shard's long work last advanced, as its holders have told."""

from msgspec.structs import replace

from gridlink.cluster.membership import TICK, Broker, Membership
from gridlink.wire import messages as m


class HeadwayLog:
    def __init__(self, brokers: Membership) -> None:
        self._brokers = brokers
        self._latest: dict[str, tuple[m.Headway, int]] = {}
        """By shard, with the tick at which it came."""

    def receive(self, broker: Broker, message: m.Headway | m.GetHeadway) -> None:
        if isinstance(message, m.Headway):
            self._latest[message.shard] = message, self._brokers.ticks
        else:
            for shard in filter(self._latest.__contains__, message.shards):
                broker.peer.send(self._of(shard))

    def by_shard(self) -> dict[str, m.Headway]:
        return {shard: self._of(shard) for shard in self._latest}

    def _of(self, shard: str) -> m.Headway:
        headway, tick = self._latest[shard]
        return replace(headway, quiet=headway.quiet + (self._brokers.ticks - tick) * TICK)
