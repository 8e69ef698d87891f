"""What all parts of one broker share."""

import gc
import logging
from math import inf
from typing import Literal

from gridlink.broker.net.tunnel import Tunnels
from gridlink.broker.state.blob import MemoryBudget
from gridlink.broker.subscriptions import Subscriptions
from gridlink.cluster.metadata import ClusterMetadata
from gridlink.wire.env import Env, Peer, Timer
from gridlink.wire.messages import EpochFailed, Message, ProbeRarely
from gridlink.wire.records import Holder
from gridlink.wire.segment import Segment
from gridlink.wire.sockets import SILENCE

log = logging.getLogger(__name__)

ShardEndpoint = tuple[Peer, int]
"""A connection to a shard's holder, and the epoch. What was said on one holds until it changes."""
Line = Literal["data", "control", "totals", "backlog", "ping", "marks"]
"""Two brokers have a connection for each. So heartbeats never wait behind data, nor a step's
bundles and credit behind a day's totals, which may be a hundred times as long."""
_PROBES_A_SECOND = 25
"""By a broker's kernel, of its idle connections to other shards' holders."""
_RAREST_PROBE = 20


class Context:
    def __init__(self, env: Env, view: ClusterMetadata, me: Holder, cores: float) -> None:
        self.env = env
        self.view = view
        self.me = me
        self.cores = cores
        self.memory = MemoryBudget(view.spec.memory)
        self.segments: list[Segment] = []
        """Those of attached ranks, and any others in which pieces may still lie."""
        env.lines.room = lambda: self.memory.budget - self.memory.used
        self.coordinator: Peer | None = None
        self.standing: dict[str, Message] = {}
        """What every new coordinator is told again."""
        self.sweep = Timer(env, _collect)
        """An ended epoch's parts refer to each other, and would keep its pieces in memory."""
        self._peers: dict[tuple[int, Line], Peer] = {}
        self.subscriptions = Subscriptions(env, view, self.tell)
        self.tunnels = Tunnels(env, view, me, self._peer_to_ping, self.subscriptions.follow)

    def peer(self, holder: Holder, line: Line = "data") -> Peer:
        peer = self._peers.get((holder.life, line))
        if peer is None or peer.closed:
            peer = self._peers[holder.life, line] = self.env.dial(holder.address)
            if line != "control" and (seconds := self.probe_every) >= SILENCE:
                peer.probe_rarely(seconds)
                peer.send(ProbeRarely(seconds))
        return peer

    def _peer_to_ping(self, holder: Holder) -> Peer:
        return self.peer(holder, "ping" if self.probe_every >= SILENCE else "control")

    @property
    def probe_every(self) -> int:
        """Among hundreds of connections, one is always late, and redialling makes others late."""
        seconds = len(self.view.placements) // _PROBES_A_SECOND
        return int(min(seconds, _RAREST_PROBE, self.view.spec.lost / 3))

    def endpoint(
        self, shard: str, end: Literal["far", "near"], line: Line = "data"
    ) -> ShardEndpoint | None:
        placement = self.view.serving(shard)
        if placement is None:
            self.subscriptions.follow(shard)
            return None
        return self.way_to(shard, getattr(placement, end), line), placement.epoch

    def way_to(self, shard: str, holder: Holder, line: Line = "data") -> Peer:
        """To a broker that has a copy of the shard, by a tunnel if need be."""
        way = self.tunnels.choose(shard, holder, direct := self.peer(holder))
        return self.peer(holder, line) if way is direct else way

    def quiet(self, shard: str) -> float:
        """Seconds since data came on any connection by which its near holder would send rows."""
        if not ((placement := self.view.serving(shard)) and (near := placement.near)):
            return inf
        direct = self._peers.get((near.life, "data")), self._peers.get((near.life, "totals"))
        return min((peer.quiet() for peer in (*direct, self.tunnels.to(near)) if peer), default=inf)

    def closed(self, peer: Peer) -> None:
        """If a broker's heartbeats have timed out, its other connections would wait in vain."""
        if peer.silent_for:
            for (life, line), other in self._peers.items():
                if line != "control" and self._peers.get((life, "control")) is peer:
                    other.silent_for = peer.silent_for
                    other.close()
        self.tunnels.closed(peer)

    def forget_closed(self) -> None:
        self._peers = {key: peer for key, peer in self._peers.items() if not peer.closed}

    def end_epoch(self, failed: EpochFailed) -> None:
        if self.standing.get(topic := f"epoch/{failed.shard}") != failed:
            log.info("epoch %d of %s ends here: %s", failed.epoch, failed.shard, failed.cause)
        self.tell(failed, topic)

    def tell(self, message: Message, topic: str = "") -> None:
        """Tell the coordinator. The last message on a topic is told to its successors too."""
        if topic:
            self.standing[topic] = message
        if self.coordinator:
            self.coordinator.send(message)


def _collect() -> None:
    gc.collect()
