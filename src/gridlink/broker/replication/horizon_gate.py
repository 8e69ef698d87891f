"""Gets a shard's horizons onto both holders' disks, so that either disk may be lost.

Far raises those that run ahead (`horizons_ahead.py`), and near the exact ones (`secured_reads.py`).
A disk that has discarded its horizons counts as written, since it then shows that it cannot tell.

A disk that is late is done without until it has caught up. Nothing on it would show that it lacks a
horizon, so the coordinator must have recorded that first.
"""

from collections import deque
from collections.abc import Callable
from functools import partial

from gridlink.broker.epoch import Handlers, ShardEpoch
from gridlink.broker.storage.horizon_log import PATIENCE, HorizonLog
from gridlink.wire import messages as m
from gridlink.wire.env import Peer
from gridlink.wire.horizons import Horizons
from gridlink.wire.records import LateDisk


class HorizonGate:
    def __init__(self, epoch: ShardEpoch, log: HorizonLog) -> None:
        self._epoch, self._log = epoch, log
        self._unsent = Horizons()
        self._me, self._other = epoch.context.me.name, epoch.partner.name
        self._sent, self._written = 0, {self._me: 0, self._other: 0}
        """Numbers of notes: the last, and by broker the last that its disk has answered."""
        self._waiting: deque[tuple[int, float, Callable[[], object]]] = deque()
        """Each with the number of its note, and when it began."""
        self._late = LateDisk(self._me, 0, "")
        """What the coordinator was last told."""
        self._partner: Peer | None = None
        self._sender = epoch.timer(self._send)
        self.handlers: Handlers = {m.NoteHorizons: self._note, m.HorizonsNoted: self._noted}

    @property
    def late_disks(self) -> list[str]:
        """The brokers whose disks have yet to answer."""
        return [name for name, number in self._written.items() if number < self._sent]

    def save(self, news: Horizons, then: Callable[[], object]) -> None:
        """Calls back in order, once both disks have them, or one is on record as late."""
        self._unsent.merge(news)
        self._waiting.append((self._sent + 1, self._epoch.env.now(), then))
        self._sender.set()

    def tick(self) -> None:
        if self._written[self._other] < self._sent and self._partner and self._partner.closed:
            self._sender.set()
        if self._waiting and not self._late.disk:
            number, began, _ = self._waiting[0]
            behind = [name for name, written in self._written.items() if written < number]
            if len(behind) == 1 and self._epoch.env.now() - began > PATIENCE:
                self._report(behind[0])
        self._let_go()

    def _report(self, disk: str) -> None:
        epoch, self._late = self._epoch, LateDisk(self._me, self._late.number + 1, disk)
        report = m.DiskIsLate(epoch.shard, epoch.number, self._late)
        epoch.context.tell(report, f"late/{epoch.shard}")

    def _send(self) -> None:
        epoch, news = self._epoch, self._unsent
        self._unsent, self._sent = Horizons(), self._sent + 1
        self._log.add(news, partial(self._answered, self._me, self._sent))
        if (partner := epoch.context.peer(epoch.partner)) is not self._partner:
            self._partner, news = partner, epoch.state.horizons  # Earlier notes may be lost.
        partner.send(m.NoteHorizons(epoch.shard, epoch.number, self._sent, news))

    def _note(self, peer: Peer, note: m.NoteHorizons, _: None) -> None:
        answer = m.HorizonsNoted(note.shard, note.epoch, note.number)
        self._log.add(note.horizons, partial(peer.send, answer))

    def _noted(self, _: Peer, answer: m.HorizonsNoted, __: None) -> None:
        self._answered(self._other, answer.number)

    def _answered(self, disk: str, number: int) -> None:
        self._written[disk] = max(number, self._written[disk])
        if disk == self._late.disk and self._written[disk] == max(self._written.values()):
            self._report("")
        self._let_go()

    def _let_go(self) -> None:
        placement = self._epoch.view.placements[self._epoch.shard]
        is_recorded = placement.complete_epoch == self._epoch.number
        is_spared = self._late.disk and is_recorded and self._late in placement.late_disks
        written = (max if is_spared else min)(self._written.values())
        while self._waiting and self._waiting[0][0] <= written:
            self._waiting.popleft()[2]()
