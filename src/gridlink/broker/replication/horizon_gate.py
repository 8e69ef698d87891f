"""Gets a shard's horizons onto both holders' disks, so that either disk may be lost.

Far raises those that run ahead (`horizons_ahead.py`), and near the exact ones (`secured_reads.py`).
A disk that has discarded its horizons counts as written, since it then shows that it cannot tell.
"""

from collections import deque
from collections.abc import Callable
from functools import partial

from gridlink.broker.epoch import Handlers, ShardEpoch
from gridlink.broker.storage.horizon_log import HorizonLog
from gridlink.wire import messages as m
from gridlink.wire.env import Peer
from gridlink.wire.horizons import Horizons


class HorizonGate:
    def __init__(self, epoch: ShardEpoch, log: HorizonLog) -> None:
        self._epoch, self._log = epoch, log
        self._unsent = Horizons()
        self._sent = self._written_here = self._written_there = 0
        """Numbers of notes."""
        self._waiting: deque[tuple[int, Callable[[], object]]] = deque()
        self._partner: Peer | None = None
        self._sender = epoch.timer(self._send)
        self.handlers: Handlers = {m.NoteHorizons: self._note, m.HorizonsNoted: self._noted}

    @property
    def late_disks(self) -> list[str]:
        """The brokers whose disks have yet to answer."""
        names = self._epoch.context.me.name, self._epoch.partner.name
        written = self._written_here, self._written_there
        return [name for name, number in zip(names, written, strict=True) if number < self._sent]

    def save(self, news: Horizons, then: Callable[[], object]) -> None:
        """Calls back in order, once both disks have them."""
        self._unsent.merge(news)
        self._waiting.append((self._sent + 1, then))
        self._sender.set()

    def tick(self) -> None:
        if self._written_there < self._sent and self._partner and self._partner.closed:
            self._sender.set()

    def _send(self) -> None:
        epoch, news = self._epoch, self._unsent
        self._unsent, self._sent = Horizons(), self._sent + 1
        self._log.add(news, partial(self._written, self._sent))
        if (partner := epoch.context.peer(epoch.partner)) is not self._partner:
            self._partner, news = partner, epoch.state.horizons  # Earlier notes may be lost.
        partner.send(m.NoteHorizons(epoch.shard, epoch.number, self._sent, news))

    def _note(self, peer: Peer, note: m.NoteHorizons, _: None) -> None:
        answer = m.HorizonsNoted(note.shard, note.epoch, note.number)
        self._log.add(note.horizons, partial(peer.send, answer))

    def _written(self, number: int) -> None:
        self._written_here = number
        self._let_go()

    def _noted(self, _: Peer, answer: m.HorizonsNoted, __: None) -> None:
        self._written_there = max(self._written_there, answer.number)
        self._let_go()

    def _let_go(self) -> None:
        written = min(self._written_here, self._written_there)
        while self._waiting and self._waiting[0][0] <= written:
            self._waiting.popleft()[1]()
