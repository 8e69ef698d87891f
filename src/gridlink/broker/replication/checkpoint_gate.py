"""Holds a shard's checkpoints while a holder is partial: they put its backlog on two disks."""

from collections.abc import Callable

from gridlink.broker.epoch import ShardEpoch
from gridlink.wire import messages as m
from gridlink.wire.env import Peer
from gridlink.wire.report import Failure


class CheckpointGate:
    def __init__(self, epoch: ShardEpoch, take: Callable[[Peer, m.Checkpoint, None], None]) -> None:
        self._epoch, self._take = epoch, take
        self._why = f"broker {epoch.placement.partial} is still copying this rank's older steps."
        self._held: dict[Peer, tuple[m.Checkpoint, float]] = {}
        self._is_open = False
        self._clock, self._ticked_at = 0.0, epoch.env.now()
        """It stands still while the job is suspended."""

    def enter(self, peer: Peer, call: m.Checkpoint, _: None) -> None:
        if self._is_open:
            return self._take(peer, call, None)
        self._held[peer] = call, self._clock + self._epoch.view.spec.stalled
        peer.send(m.Notice(call.ticket, self._why, False))

    def open(self) -> None:
        self._is_open = True
        self.tick()

    def tick(self) -> None:
        last, self._ticked_at = self._ticked_at, self._epoch.env.now()
        self._clock += min(1.0, self._ticked_at - last)
        for peer, (call, deadline) in list(self._held.items()):
            session = self._epoch.sessions.by_peer.get(peer)
            if session is None or (session.cancelled >= call.ticket and not call.goes_on):
                del self._held[peer]
            elif self._is_open:
                self._take(peer, self._held.pop(peer)[0], None)
            elif self._clock > deadline:
                del self._held[peer]
                text = f"{self._why} If that is only slow, raise timeouts.stalled."
                session.fail(call.ticket, Failure("NotSaved", text))
