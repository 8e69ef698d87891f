"""The far holder lets nobody see a piece until a power cut would leave a trace of it.

Both holders' disks should have its digest, so that either may be lost. A disk that has discarded
its digests counts too, since it then shows that it cannot tell. One that is slow is done without,
but only once the other has the digest, and the coordinator has recorded that its log lags: nothing
in that log would show it. Meanwhile the ranks are told why they wait.
"""

from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

from gridlink.broker.epoch import ShardEpoch
from gridlink.broker.replication.stall_notice import StallNotice
from gridlink.broker.storage.digest_log import PATIENCE, DigestLog
from gridlink.wire import messages as m
from gridlink.wire.env import Peer

Action = Callable[[], None]


@dataclass(slots=True)
class _Progress:
    """Of one holder's disk."""

    broker: str
    answered: int = 0
    written: bool = False
    slow: bool = False
    lags_from: int = 0
    """The report from which on the coordinator is told that it lags, or 0 if it is not."""


class DigestGate:
    def __init__(self, epoch: ShardEpoch, log: DigestLog, near: Peer) -> None:
        self._epoch, self._log, self._near = epoch, log, near
        self._here, self._there = _Progress(epoch.context.me.name), _Progress(epoch.partner.name)
        self._puts: list[m.PutDigest] = []
        self._behind_puts: list[Action] = []
        self._waited = 0.0
        self._number = self._seen = self._reports = 0
        self._sent: deque[tuple[m.NoteDigests, list[Action]]] = deque()
        self._sender, self._overdue = epoch.timer(self._send), epoch.timer(self.let_go)
        self.stall = StallNotice(epoch, lambda: bool(self._sent))

    @property
    def is_smooth(self) -> bool:
        """Whether a put may simply wait for both disks, with no word between the holders."""
        return all(d.written and not (d.slow or d.lags_from) for d in (self._here, self._there))

    def note(self, put: m.PutDigest, waited: float) -> None:
        """Its rank has `waited` for the disks already, which then have so much less time."""
        self._puts.append(put)
        self._waited = max(self._waited, waited)
        self._sender.set()

    def after(self, action: Action) -> None:
        """Once every put that has been noted is traced. Actions keep their order."""
        if self._puts:
            self._behind_puts.append(action)
        elif self._sent:
            self._sent[-1][1].append(action)
        else:
            action()

    def noted_by_near(self, _: Peer, answer: m.NoteDigestsReply, __: None) -> None:
        self._noted(self._there, answer)

    def _send(self) -> None:
        epoch = self._epoch
        self._number += 1
        began, self._waited = epoch.env.now() - self._waited, 0.0
        note = m.NoteDigests(epoch.shard, epoch.number, self._number, began, self._puts)
        self._sent.append((note, self._behind_puts))
        self._puts, self._behind_puts = [], []
        self._near.send(note)
        self._log.add(note, partial(self._noted, self._here))
        self.stall.watch()

    def _noted(self, disk: _Progress, answer: m.NoteDigestsReply) -> None:
        disk.answered, disk.written = answer.number, answer.written
        disk.slow = self._epoch.env.now() - answer.sent >= PATIENCE
        if disk.lags_from and not disk.slow and disk.answered >= self._seen:
            disk.lags_from = 0
            self._report()
        self.let_go()

    def let_go(self) -> None:
        """A disk has answered or has had its time, or the coordinator's records have changed."""
        disks = self._here, self._there
        while self._sent:
            note, actions = self._sent[0]
            if behind := [disk for disk in disks if disk.answered < note.number]:
                if not any(disk.written and disk.answered >= note.number for disk in disks):
                    return
                left = note.sent + PATIENCE - self._epoch.env.now()
                if left > 0 and not behind[0].slow:
                    return self._overdue.set(left)
                behind[0].slow = True
                if not self._may_do_without(behind[0]):
                    return
            self._sent.popleft()
            self._seen = note.number
            self.stall.end()
            for action in actions:
                action()

    def _may_do_without(self, disk: _Progress) -> bool:
        if not disk.lags_from:
            disk.lags_from = self._reports + 1
            self._report()
        now = self._epoch.view.placements[self._epoch.shard]
        return now.complete_epoch == self._epoch.number and now.lag_report >= disk.lags_from

    def _report(self) -> None:
        epoch, self._reports = self._epoch, self._reports + 1
        names = tuple(disk.broker for disk in (self._here, self._there) if disk.lags_from)
        report = m.DigestsLag(epoch.shard, epoch.number, self._reports, names)
        epoch.context.tell(report, f"digests/{epoch.shard}")
