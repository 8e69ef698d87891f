"""A seed's part in choosing the coordinator.

The key `leader` names the coordinator, and guards every write that it makes. So a coordinator
that was paused or isolated can change nothing once another has swapped that key, and a wrong guess
about who is alive costs only time.

The coordinator's pulse goes straight to the other seeds. It goes through the store, which costs far
more, while one of them does not answer or the store is slow. So a seed that has lost the
coordinator alone still sees it, and a coordinator that has lost the store is replaced.
"""

import logging
from collections.abc import Callable, Mapping
from itertools import count
from math import inf
from typing import Any

import msgspec

from gridlink.cluster.coordinator import Coordinator
from gridlink.cluster.store.interface import LEADER, PULSE_KEY, Store
from gridlink.cluster.write_batcher import WriteBatcher
from gridlink.config.spec import RunSpec
from gridlink.wire import messages as m
from gridlink.wire.env import Env, Peer, Timer
from gridlink.wire.folder import BrokerInfo
from gridlink.wire.seating import Seating
from gridlink.wire.sockets import SILENCE

log = logging.getLogger(__name__)

PULSE = 0.25
"""How often the coordinator shows, in the store, that it lives."""
_DIRECT_PULSE = 0.4
_OVERDUE = 0.6
_STORE_CHECK = 10.0
"""How often it does so while all the seeds hear it."""
PATIENCE = 1.2
_PATIENCE_A_BROKER = 0.0025
_YOUNG = 30.0
_WRITES_A_PULSE = 4
"""A pulse may wait behind a batch, lose to it, and be sent again."""
_SLOW_SPELL = 600.0
"""Seconds for which a store that was slow is taken to be so."""


class Candidate:
    def __init__(
        self,
        env: Env,
        spec: RunSpec,
        card: BrokerInfo,
        store: Store,
        terms: Mapping[str, str],
        seating: Callable[[], Seating],
        followed_term: int,
    ) -> None:
        self._env, self._spec, self._card, self._store = env, spec, card, store
        self._terms, self._seating = terms, seating
        self.coordinator: Coordinator | None = None
        self._records: WriteBatcher | None = None
        self._seekers: dict[Peer, bool] = {}
        """For each, whether it is a seed."""
        self._unreferred: dict[Peer, None] = {}
        """The seekers that ask no other seed."""
        self._tunnels: set[Peer] = set()
        self._followers: dict[Peer, bool] = {}
        """The other seeds, and whether each has answered the last pulse."""
        self._seeds = 3
        self._stored, self._stored_at, self._heard_at = b"", -inf, -inf
        self._term = 0
        self._ballot = b""
        self._pulses = count()
        self._seen: bytes | None = None
        self._seen_since = env.now()
        self._seen_term, self._term_since = 0, env.now()
        self._ended_term = -1
        self._followed_term = followed_term
        """The highest that a broker has named, which is past the store's after `recover`."""
        self._stood = -inf, 0.0
        """When it last stood for election, and how long the store took over that."""
        self._busy = False
        self._complaint = ""
        self._alarm = Timer(env, self._poll)
        self._alarm.set()

    def receive(self, peer: Peer, message: Any) -> bool:
        """True if the message was for the coordinator's role, even if this seed has not got it."""
        if isinstance(message, m.Pulse):
            self._hear(peer, message)
        elif isinstance(message, m.PulseReply) and peer in self._followers:
            self._followers[peer] = True
        elif isinstance(message, m.TermTooLow):
            self._followed_term = max(self._followed_term, message.term)
            if self.coordinator and message.term > self._term:
                self._abdicate()
        elif isinstance(message, m.FindLeader):
            self._seekers[peer] = message.seed
            if message.alone:
                self._unreferred[peer] = None
            if message.tunnelled:
                self._tunnels.add(peer)
            if message.probe_every:
                peer.probe_rarely(message.probe_every)
            if message.seed and message.life != self._card.life:
                self._followers[peer] = False
            else:
                self._followers.pop(peer, None)
            if self.coordinator:
                peer.send(m.LeaderInfo(self._term))
        elif peer not in self._seekers:
            return False
        elif self.coordinator:
            self.coordinator.receive(peer, message)
        return True

    def closed(self, peer: Peer, ended_term: int | None) -> None:
        """`ended_term` is given if this broker's connection with that term's leader has ended."""
        self._seekers.pop(peer, None)
        self._followers.pop(peer, None)
        self._unreferred.pop(peer, None)
        if peer in self._tunnels:  # Its end does not show that the broker at the far end has left.
            self._tunnels.remove(peer)
            peer.silent_for = SILENCE
        if self.coordinator:
            self.coordinator.closed(peer)
        elif ended_term is not None:
            self._ended_term, self._heard_at = ended_term, -inf
            self._alarm.set()

    def end(self) -> None:
        """This broker has lost its seat."""
        self._alarm.cancel()
        self._abdicate()

    def show_life(self) -> None:
        if self.coordinator:
            self._send_pulses()

    def refer(self, leader: int | None) -> None:
        """This seed's own broker follows the seed in that place."""
        if leader is not None:
            seekers, self._unreferred = self._unreferred, {}
            for peer in () if self.coordinator else seekers:
                peer.send(m.LeaderHint(leader))

    @property
    def serves_others(self) -> bool:
        """Whether a broker that is no seed is connected."""
        return not all(self._seekers.values())

    def _poll(self) -> None:
        if self._busy:
            return
        store, ballot, now = self._store, self._ballot, self._env.now()
        if self.coordinator and self._is_heard(now):
            self._send_pulses()
            self._alarm.set(_DIRECT_PULSE)
        elif self.coordinator:
            self._busy, pulse = True, self._pulse(self._term, ballot)
            self._env.work(
                "store",
                lambda: store.swap(LEADER, ballot, {PULSE_KEY: pulse}),
                lambda kept: self._kept(kept, pulse),
                self._idle,
            )
        elif (rest := self._heard_at + _OVERDUE - now) > 0.01:
            self._alarm.set(rest)
        else:
            self._busy = True
            self._env.work("store", lambda: store.get(PULSE_KEY), self._observe, self._idle)

    def _is_heard(self, now: float) -> bool:
        """Whether the pulse need not go through the store."""
        since = self._records.busy_since if self._records else None
        slow = self._complaint or (since is not None and now - since > _DIRECT_PULSE)
        answers = list(self._followers.values())
        heard = len(answers) >= self._seeds - 1 and all(answers)
        return heard and not slow and now - self._stored_at < _STORE_CHECK

    def _send_pulses(self) -> None:
        self._followers = dict.fromkeys(self._followers, False)
        for peer in self._followers:
            peer.send(m.Pulse(self._term, self._stored))

    def _hear(self, peer: Peer, pulse: m.Pulse) -> None:
        """A coordinator that has been replaced gets no answer, and so finds that out."""
        if pulse.term >= max(self._seen_term, self._term) and not self.coordinator:
            self._heard_at = now = self._env.now()
            self._seen, self._seen_since = pulse.stored, now + _DIRECT_PULSE - PULSE
            self._note_term(pulse.term, now)
            peer.send(m.PulseReply())

    def _note_term(self, term: int, now: float) -> None:
        if term != self._seen_term:
            self._seen_term, self._term_since = term, now

    def _pulse(self, term: int, ballot: bytes) -> bytes:
        return msgspec.msgpack.encode((term, ballot, next(self._pulses)))

    def _idle(self, error: Exception | None = None) -> None:
        complaint = str(error) if error else ""
        if complaint and complaint != self._complaint:
            log.info("the metadata store does not answer: %s", complaint)
        self._complaint, self._busy = complaint, False
        self._alarm.set(PULSE / 2 if error else PULSE)

    def _kept(self, still_leader: bool, pulse: bytes) -> None:
        if still_leader:
            self._stored, self._stored_at = pulse, self._env.now()
            self._seeds = 3 if len(self._followers) >= 2 else min(3, len(self._env.seeds()))
            self._send_pulses()
        else:
            self._abdicate()
        self._idle()

    def _observe(self, pulse: bytes | None) -> None:
        now = self._env.now()
        if pulse != self._seen:
            self._seen, self._seen_since = pulse, now
        term, standing, _ = msgspec.msgpack.decode(pulse) if pulse else (0, None, 0)
        self._note_term(term, now)
        ended = standing is None or term == self._ended_term or self._is_past_life(standing)
        if self._alarm.cancelled or (not ended and now - self._seen_since < self._patience(now)):
            return self._idle()
        term = max(term, self._followed_term)
        ballot = msgspec.msgpack.encode((term + 1, self._card.name, self._card.life))
        store, writes = self._store, {LEADER: ballot, PULSE_KEY: self._pulse(term + 1, ballot)}

        def stand() -> dict[str, bytes] | None:
            return store.read_all() if store.swap(LEADER, standing, writes) else None

        def counted(values: dict[str, bytes] | None) -> None:
            self._stood = now, self._env.now() - now
            self._idle()
            if values is not None and not self._alarm.cancelled:
                self._lead(term + 1, ballot, values)

        self._env.work("store", stand, counted, self._idle)

    def _is_past_life(self, ballot: bytes) -> bool:
        """So the next job of a chain does not wait for the last one's coordinator."""
        _, name, life = msgspec.msgpack.decode(ballot)
        return bool(name == self._card.name and life != self._card.life)

    def _patience(self, now: float) -> float:
        """Many brokers keep a coordinator busy, most of all a new one, to which all come at once.

        If that got it replaced, the same would happen to the next. So it would with slow disks.
        """
        young = now - self._term_since < _YOUNG
        when, took = self._stood
        slow = min(_WRITES_A_PULSE * took, self._spec.lost / 4) if now - when < _SLOW_SPELL else 0
        return max(PATIENCE, slow, len(self._seekers) * _PATIENCE_A_BROKER * (4 if young else 1))

    def _lead(self, term: int, ballot: bytes, values: dict[str, bytes]) -> None:
        log.info("%s is the coordinator in term %d", self._card.name, term)
        self._term, self._ballot, self._stored_at = term, ballot, -inf
        self._records = records = WriteBatcher(
            self._env, self._store, ballot, values, self._abdicate
        )
        self.coordinator = Coordinator(
            self._env, self._spec, self._card, records, self._terms, self._seating
        )
        for peer in self._seekers:
            peer.send(m.LeaderInfo(term))

    def _abdicate(self) -> None:
        if self.coordinator:
            self._ended_term = self._term
            self.coordinator.end()
            self.coordinator = self._records = self._seen = None
