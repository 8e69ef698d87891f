"""Whether a near holder's epoch still goes on.

One that is cut off may have been replaced without knowing. The next epoch begins from one of the
two holders, which seals first. So an answer from the far holder shows that none had begun.
"""

from collections import deque
from collections.abc import Callable

from gridlink.broker.epoch import Handlers, ShardEpoch
from gridlink.wire import messages as m
from gridlink.wire.env import Peer


class EpochCheck:
    def __init__(self, epoch: ShardEpoch) -> None:
        self._epoch, self._number = epoch, 0
        self._far: Peer | None = None
        self._waiting: deque[tuple[int, Callable[[], None]]] = deque()
        self._timer = epoch.timer(self._ask)
        self.handlers: Handlers = {m.ConfirmEpochReply: self._confirmed}

    def after(self, action: Callable[[], None]) -> None:
        """Once it is sure that the epoch had not ended by now, and otherwise never."""
        self._waiting.append((self._number + 1, action))
        self._timer.set()

    def tick(self) -> None:
        if self._waiting and self._far is not None and self._far.closed:
            self._ask()

    def _ask(self) -> None:
        epoch = self._epoch
        self._number, self._far = self._number + 1, epoch.context.peer(epoch.partner)
        self._far.send(m.ConfirmEpoch(epoch.shard, epoch.number, self._number))

    def _confirmed(self, _: Peer, reply: m.ConfirmEpochReply, __: None) -> None:
        while self._waiting and self._waiting[0][0] <= reply.number:
            self._waiting.popleft()[1]()
