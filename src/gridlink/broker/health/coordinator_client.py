"""A broker's connection with the coordinator, whichever seed that is.

It stays connected to all the seeds and follows the one that leads in the highest term, so it needs
no timeout to learn of a change. Until a large run first has a coordinator, a broker dials only one
seed: the seeds have their own ranks to start, and a store to form.
"""

from collections.abc import Callable
from copy import copy
from itertools import count

from gridlink.broker.context import Context
from gridlink.broker.net.coordinator_detour import CoordinatorDetour
from gridlink.cluster import membership
from gridlink.wire import messages as m
from gridlink.wire.env import Peer, Timer
from gridlink.wire.folder import BrokerInfo

_DIALS_A_TICK = 100
"""By all the brokers together, to a seed that is not up. Refusing more would delay its start."""
_PROBES_A_SECOND = 40
"""By all the brokers' kernels together, of their idle connections to one seed."""
_LONGEST_REST = 10
"""In ticks. A seed that has started again must hear of old lives before it assumes a power cut."""
_ALONE = 0.08, 0.1
"""For each machine of the run: the ticks before the other seeds are dialled anyway, and up to how
many more. So these brokers come at shorter intervals than a coordinator waits for."""
_DIALS_ALONE = 4
_CLAIMS_REST = 1e-4
"""For each machine of the run: the seconds for which its ranks' claims are collected."""


class CoordinatorClient:
    def __init__(
        self,
        context: Context,
        card: BrokerInfo,
        enlistment: Callable[[], m.RegisterBroker],
        seated: Callable[[], m.Seated | None],
    ) -> None:
        self._context, self._card, self._enlistment = context, card, enlistment
        self._seeds: dict[str, Peer] = {}
        self.detour = CoordinatorDetour(context.env)
        self._rest, self._seated = 0, seated
        self.term = 0
        self._tickets = count(1)
        self._relayed: dict[int, tuple[Peer, int, m.Request]] = {}
        self._claims: list[m.Request] = []
        self._claims_timer = Timer(context.env, self._send_claims)
        self._large = card.machines > membership.FEW
        self._alone = self._ticks_alone() if self._large and not card.seed else 0
        """The ticks for which it keeps to one seed."""
        self._dials_alone = 0

    def tick(self, ticks: int) -> None:
        if question := self.detour.tick(ticks, self._context.coordinator, self._brokers()):
            for peer in self._seeds.values():
                peer.send(question)
        self._rest -= ticks
        self._alone = max(0, self._alone - ticks)
        lacking = len(self._seeds) < 3 or any(peer.closed for peer in self._seeds.values())
        if lacking and self._rest <= 0:
            rest = min(self._brokers() // _DIALS_A_TICK, _LONGEST_REST)
            self._rest = 0 if self._card.seed else rest
            self._seeds = {
                address: peer for address, peer in self._seeds.items() if not peer.closed
            }
            seeds = self._context.env.seeds()
            if self._alone and seeds and not self._seeds:
                self._dials_alone += 1
                self._alone *= self._dials_alone <= _DIALS_ALONE
                self._seek(seeds[self._card.life % len(seeds)])
            for address in () if self._alone else seeds:
                self._seek(address)

    def reseated(self, card: BrokerInfo) -> None:
        """There is news of the voters. `card` says whether this broker is one now."""
        has_changed, self._card, self._alone = card is not self._card, card, 0
        for peer in filter(None, (*self._seeds.values(), self.detour.tunnel)):
            if has_changed:
                self._greet(peer)
            elif seated := self._seated():
                peer.send(seated)
        for address in self._context.env.seeds():
            self._seek(address)

    def _brokers(self) -> int:
        return max(self._card.machines, self._context.subscriptions.run_shards)

    def _ticks_alone(self) -> int:
        least, spread = _ALONE
        return round(self._card.machines * (least + spread * (self._card.life % 1000) / 1000))

    def _seek(self, address: str) -> None:
        if address not in self._seeds or self._seeds[address].closed:
            self._seeds[address] = self._context.env.dial(address)
            self._greet(self._seeds[address])

    def _greet(self, peer: Peer) -> None:
        card = self._card
        probe_every = 0 if card.seed else self._brokers() // _PROBES_A_SECOND
        if seated := self._seated():
            peer.send(seated)
        alone = self._alone > 0 and len(self._seeds) == 1
        tunnelled = peer is self.detour.tunnel
        peer.send(m.FindLeader(card.seed, card.life, probe_every, alone, tunnelled))
        if probe_every:
            peer.probe_rarely(probe_every)

    @property
    def leader(self) -> int | None:
        """The coordinator's place among the seeds, unless it is reached by a tunnel."""
        coordinator = self._context.coordinator
        places = enumerate(self._context.env.seeds()) if coordinator else ()
        return next((at for at, address in places if self._seeds.get(address) is coordinator), None)

    def referred(self, referral: m.LeaderHint) -> None:
        for address in self._context.env.seeds()[referral.seed : referral.seed + 1]:
            self._seek(address)

    def offer_tunnel(self, peer: Peer, question: m.WhoReaches) -> None:
        if (leader := self.leader) is not None and leader in question.seeds:
            peer.send(m.ReachesLeader(leader))

    def take_tunnel(self, peer: Peer, offer: m.ReachesLeader) -> None:
        if (via := self._address(peer)) and (tunnel := self.detour.dig(offer.seed, via)):
            self._greet(tunnel)

    def carry_tunnel(self, peer: Peer, tunnel: m.TunnelToLeader) -> None:
        if tunnel.seed == self.leader and (address := self._address(self._context.coordinator)):
            self._context.tunnels.connect(peer, address)
        else:
            peer.close()

    def _address(self, peer: Peer | None) -> str:
        """Empty unless that is a direct connection to a seed."""
        return next((address for address, seed in self._seeds.items() if seed is peer), "")

    def follow(self, peer: Peer, lead: m.LeaderInfo) -> None:
        """A direct connection takes over from a tunnel, but not the other way round."""
        self.detour.reached(address := self._address(peer))
        is_needed = lead.term > self.term or self._context.coordinator is None
        if lead.term < self.term:
            peer.send(m.TermTooLow(self.term))
        elif address or (peer is self.detour.tunnel and is_needed):
            self.term, self._context.coordinator = lead.term, peer
            self._claims, self._alone = [], 0
            enlistment = self._enlistment()
            enlistment.tunnelled = not address
            peer.send(enlistment)
            self._context.subscriptions.renew()
            for message in self._context.standing.values():
                peer.send(message)
            for _, _, request in self._relayed.values():
                peer.send(request)

    def relay(self, peer: Peer, request: m.Request) -> None:
        relayed = copy(request)
        relayed.ticket = next(self._tickets)
        self._relayed[relayed.ticket] = peer, request.ticket, relayed
        if self._large and isinstance(relayed, m.RegisterRank):
            # A machine's ranks start together. Their second claims follow one batch of answers.
            self._claims.append(relayed)
            rest = self._card.machines * _CLAIMS_REST
            self._claims_timer.set(rest / 10 if relayed.after else rest)
        else:
            self._context.tell(relayed)

    def _send_claims(self) -> None:
        claims, self._claims = self._claims, []
        for claim in claims:
            self._context.tell(claim)

    def answer(self, reply: m.Reply) -> None:
        if found := self._relayed.get(reply.ticket):
            if not isinstance(reply, m.Notice):
                del self._relayed[reply.ticket]
            peer, reply.ticket, _ = found
            peer.send(reply)

    def closed(self, peer: Peer) -> bool:
        """True if that was the coordinator."""
        if self._relayed:
            self._relayed = {t: found for t, found in self._relayed.items() if found[0] is not peer}
        if address := self._address(peer):
            self.detour.failed(address)
        self.detour.closed(peer)
        if peer is not self._context.coordinator:
            return False
        self._context.coordinator = None
        for seed in self._seeds.values():
            seed.send(m.Ping())  # Its successor may be at the end of a connection that has died.
        return True
