"""The far holder lets no get return until a power cut would leave a trace that it had begun.

After the cut, the trace marks that read as `repeated`. That matters where no producer's digests can
tell, as for a rank without sources. Both disks should have it, so that either may be lost. One that
is slow or fails is done without, since saved steps must stay readable.
"""

from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial

from gridlink.broker.epoch import ShardEpoch
from gridlink.broker.sessions import RankSession
from gridlink.broker.state.shard_state import Gets, gets_name
from gridlink.broker.storage.digest_log import PATIENCE, DigestLog
from gridlink.wire import messages as m
from gridlink.wire.env import Peer


@dataclass(slots=True)
class _Progress:
    """Of one holder's disk, which is given one note at a time. Gets are numbered from 1."""

    unsent: Gets = field(default_factory=dict)
    sent: int = 0
    sent_at: float = 0.0
    written: int = 0
    slow: bool = False


class GetGate:
    def __init__(self, epoch: ShardEpoch, log: DigestLog, near: Peer) -> None:
        self._epoch, self._log, self._near = epoch, log, near
        self._disks = self._here, self._there = _Progress(), _Progress()
        self._number = 0
        self._waiting: deque[tuple[int, float, Callable[[], object]]] = deque()
        self._sender, self._overdue = epoch.timer(self._send), epoch.timer(self._let_go)

    def enter(self, session: RankSession, call: m.ConfirmLife, then: Callable[[], object]) -> None:
        """Calls back in order."""
        name = gets_name(session.component, session.rank, call.input)
        for disk in self._disks:
            disk.unsent[name] = max(call.time, disk.unsent.get(name, call.time))
        self._number += 1
        self._waiting.append((self._number, self._epoch.env.now(), then))
        self._sender.set()
        self._let_go()

    def noted_by_near(self, _: Peer, __: m.NoteGetsReply, ___: None) -> None:
        self._noted(self._there)

    def _send(self) -> None:
        epoch = self._epoch
        for disk in self._there, self._here:
            if disk.unsent and disk.written == disk.sent:
                gets, disk.unsent = disk.unsent, {}
                disk.sent, disk.sent_at = self._number, epoch.env.now()
                if disk is self._there:
                    self._near.send(m.NoteGets(epoch.shard, epoch.number, gets))
                else:
                    self._log.add_gets(gets, partial(self._noted, disk))

    def _noted(self, disk: _Progress) -> None:
        disk.written, disk.slow = disk.sent, self._epoch.env.now() - disk.sent_at >= PATIENCE
        if disk.unsent:
            self._sender.set()
        self._let_go()

    def _let_go(self) -> None:
        while self._waiting:
            number, began, then = self._waiting[0]
            behind = [disk for disk in self._disks if disk.written < number and not disk.slow]
            if behind and (left := began + PATIENCE - self._epoch.env.now()) > 0:
                return self._overdue.set(left)
            for disk in behind:
                disk.slow = True
            self._waiting.popleft()
            then()
