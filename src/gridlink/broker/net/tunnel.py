"""A way round a partition between two live brokers, by a tunnel through a third.

When a connection to a holder breaks, the holder is pinged until it answers. Meanwhile its shards
are reached by a tunnel, which both ends use as any other connection. So a wrong guess costs only a
hop, and a tunnel that fails is one more broken connection.
"""

import logging
from collections.abc import Callable
from dataclasses import dataclass, field

from gridlink.cluster.metadata import ClusterMetadata
from gridlink.wire import messages as m
from gridlink.wire.body import Body
from gridlink.wire.env import Env, Peer
from gridlink.wire.records import Holder

log = logging.getLogger(__name__)

PATIENCE = 10
"""The ticks that a holder has to answer in, and between one ping and the next."""
_DOUBTS_A_ROUND = 16
"""With each so many holders in doubt, all get as long again: tunnels would add to an overload."""


@dataclass
class _Backlog:
    """What comes through another's tunnel while this broker asks where that leads."""

    tunnel: m.Tunnel
    ticks: int = 0
    messages: list[tuple[m.Message, Body | None]] = field(default_factory=list)


@dataclass
class _Doubt:
    shard: str
    ticks: int = 0
    tries: int = 0
    via: int = 0
    """The life of the third broker."""
    tunnel: Peer | None = None

    @property
    def open_tunnel(self) -> Peer | None:
        return self.tunnel if self.tunnel and not self.tunnel.closed else None


class Tunnels:
    def __init__(
        self,
        env: Env,
        view: ClusterMetadata,
        me: Holder,
        probe: Callable[[Holder], Peer],
        follow: Callable[[str], None],
    ) -> None:
        """`probe` gives a direct connection on which no data waits."""
        self._env, self._view, self._me, self._probe = env, view, me, probe
        self._follow = follow
        self._direct: dict[Holder, Peer] = {}
        self._doubts: dict[Holder, _Doubt] = {}
        self.pipes: dict[Peer, Callable[[m.Message, Body | None], None]] = {}
        """How this broker passes on what comes through others' tunnels."""
        self._other_ends: dict[Peer, Peer] = {}
        self._backlogs: dict[Peer, _Backlog] = {}

    def choose(self, shard: str, holder: Holder, direct: Peer) -> Peer:
        if self._direct.get(holder, direct).closed:
            self._doubts.setdefault(holder, _Doubt(shard))
        self._direct[holder] = direct
        return self.to(holder) or direct

    def to(self, holder: Holder) -> Peer | None:
        return doubt.open_tunnel if (doubt := self._doubts.get(holder)) else None

    def heard(self, life: int) -> None:
        for holder in [holder for holder in self._doubts if holder.life == life]:
            self._settle(holder)

    @property
    def in_doubt(self) -> bool:
        return bool(self._doubts or self._backlogs)

    def cut_from(self) -> tuple[int, ...]:
        return tuple(holder.life for holder, doubt in self._doubts.items() if doubt.tries)

    def tick(self) -> bool:
        """True if there is a new tunnel."""
        for peer, backlog in list(self._backlogs.items()):
            backlog.ticks += 1
            if backlog.ticks > PATIENCE:
                peer.close()
        if not self._doubts:
            return False
        holders, reachable, dug = self._holders(), self._destinations(), False
        for holder in [holder for holder in self._direct if holder.life not in reachable]:
            del self._direct[holder]
            self._settle(holder)
        patience = PATIENCE * (1 + len(self._doubts) // _DOUBTS_A_ROUND)
        for holder, doubt in self._doubts.items():
            rounds, left = divmod(doubt.ticks, patience)
            doubt.ticks += 1
            if left:
                continue
            self._probe(holder).send(m.Ping())
            if rounds and not (doubt.open_tunnel and doubt.via in holders):
                thirds = [third for third in holders.values() if third not in (self._me, holder)]
                dug |= self._dig(holder, doubt, thirds)
        return dug

    def pipe(self, peer: Peer, tunnel: m.Tunnel) -> None:
        if holder := self._destinations().get(tunnel.life):
            self.connect(peer, holder.address)
        elif tunnel.shard and tunnel.shard not in self._view.placements:
            self._follow(tunnel.shard)
            backlog = self._backlogs[peer] = _Backlog(tunnel)
            self.pipes[peer] = lambda *sent: backlog.messages.append(sent)
        else:
            peer.close()

    def connect(self, peer: Peer, address: str) -> None:
        onward = self._env.dial(address)
        self._other_ends[peer], self._other_ends[onward] = onward, peer
        self.pipes[peer], self.pipes[onward] = onward.send, peer.send

    def review(self) -> None:
        """The coordinator's records have changed."""
        for peer, backlog in list(self._backlogs.items()):
            if backlog.tunnel.shard in self._view.placements and not peer.closed:
                del self._backlogs[peer], self.pipes[peer]
                self.pipe(peer, backlog.tunnel)
                for message, body in backlog.messages if peer in self.pipes else ():
                    self.pipes[peer](message, body)

    def closed(self, peer: Peer) -> None:
        self.pipes.pop(peer, None)
        self._backlogs.pop(peer, None)
        if other := self._other_ends.pop(peer, None):
            other.close()

    def _dig(self, holder: Holder, doubt: _Doubt, thirds: list[Holder]) -> bool:
        if not thirds:
            return False
        doubt.tries += 1
        via = thirds[(self._me.life + holder.life + doubt.tries) % len(thirds)]
        if doubt.tries == 1:
            log.warning("broker %s does not answer; trying by way of others", holder.name)
        if doubt.tunnel:
            doubt.tunnel.close()
        doubt.via, doubt.tunnel = via.life, self._env.dial(via.address)
        doubt.tunnel.send(m.Tunnel(holder.life, doubt.shard))
        return True

    def _settle(self, holder: Holder) -> None:
        doubt = self._doubts.pop(holder, None)
        if doubt and doubt.tunnel:
            doubt.tunnel.close()

    def _destinations(self) -> dict[int, Holder]:
        """An epoch that has yet to begin may need its spares."""
        beginning = (each for each in self._view.placements.values() if not each.active)
        return self._holders() | {spare.life: spare for each in beginning for spare in each.spares}

    def _holders(self) -> dict[int, Holder]:
        placements = self._view.placements.values()
        return {holder.life: holder for placement in placements for holder in placement.holders}
