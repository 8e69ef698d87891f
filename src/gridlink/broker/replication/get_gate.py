"""The far holder lets no get return until a power cut would leave a trace that it had begun.

After the cut, a rank may begin past a read only if a disk has that trace. So no read is skipped,
whatever becomes of the disks. The wait is for the rank that goes on from its own record, which
would be refused without it. Near's disk follows by a tick, and a disk that is slow is done without.
"""

from collections.abc import Callable
from math import inf

from gridlink.broker.epoch import ShardEpoch
from gridlink.broker.sessions import RankSession
from gridlink.broker.state.shard_state import Gets, gets_name
from gridlink.broker.storage.digest_log import DigestLog
from gridlink.wire import messages as m
from gridlink.wire.env import Peer

_PROBATION = 5.0
"""Seconds for which a disk that was slow is not waited for."""


class GetGate:
    def __init__(
        self, epoch: ShardEpoch, log: DigestLog, near: Peer, revoke: Callable[[], None]
    ) -> None:
        self._epoch, self._log, self._near, self._revoke = epoch, log, near, revoke
        self._waits, self._slow_at = True, -inf
        self._fresh: Gets = {}
        """Since the last tick."""
        self._granted: dict[str, tuple[Peer, int]] = {}
        """For each input of a rank, the last call whose answer was left to the log's writer."""

    def entry(self, session: RankSession, input: str) -> bytes:
        """For a grant."""
        return self._log.get_entry(_name(session, input)) if self._waits else b""

    def enter(
        self, session: RankSession, call: m.ConfirmLife | m.ReadDone, then: Callable[[], object]
    ) -> None:
        name = _name(session, call.input, is_between=isinstance(call, m.ReadDone))
        time = self._fresh[name] = call.unread if isinstance(call, m.ReadDone) else call.time
        self._log.add_gets({name: time}, then) if self._waits else then()

    def taken(self, session: RankSession, call: m.ConfirmLife) -> None:
        """A native thread has served it."""
        self._fresh[name := _name(session, call.input)] = call.time
        if self._waits:
            self._log.has_get(name, call.time)
            self._granted[name] = session.peer, call.ticket

    def tick(self) -> None:
        epoch, log, now = self._epoch, self._log, self._epoch.env.now()
        if not log.is_prompt:
            self._slow_at = now
        if self._waits != (waits := now - self._slow_at >= _PROBATION):
            self._revoke()
            self._waits, granted, self._granted = waits, self._granted, {}
            log.let_gets_go()
            for peer, ticket in granted.values():  # A rank ignores a second answer.
                peer.send(m.Okay(ticket))
        fresh, self._fresh = self._fresh, {}
        if fresh:
            self._near.send(m.NoteGets(epoch.shard, epoch.number, fresh))
            log.add_gets(fresh)


def _name(session: RankSession, input: str, is_between: bool = False) -> str:
    return gets_name(session.component, session.rank, input, is_between)
