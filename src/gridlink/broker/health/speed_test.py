"""A broker's part in finding a slow machine: it reports late puts, and measures its own speed.

Neither costs anything until a put is late. `cluster/slow_machines.py` judges the results.
"""

from collections.abc import Callable

import numpy as np

from gridlink.broker.context import Context
from gridlink.cluster.slow_machines import TEST_SECONDS, Bar
from gridlink.wire import messages as m
from gridlink.wire.body import Body
from gridlink.wire.env import Peer

_CHUNK = 128 << 10
_IN_FLIGHT = 3
_LOOK = 0.01


class SpeedTester:
    def __init__(self, context: Context, carried: Callable[[], int]) -> None:
        self._context, self._carried = context, carried
        self._bars: dict[tuple[str, bool], tuple[int, Bar]] = {}
        """By shard and kind of lateness, with the epoch that it is for."""
        self._test: _Test | None = None

    def lagging(self, lagging: m.Lagging) -> None:
        """Where every put is late, only one that is later than usual is news."""
        if (placement := self._context.view.serving(lagging.shard)) is None:
            return
        key = lagging.shard, lagging.repeated
        if key not in self._bars or self._bars[key][0] != placement.epoch:
            self._bars[key] = placement.epoch, Bar(self._context.env.now)
        if lagging.seconds >= (bar := self._bars[key][1]).height:
            bar.lift(lagging.seconds)
            self._context.tell(lagging)

    def begin(self, order: m.TestSpeed) -> None:
        if self._test:
            self._test.end()
        self._test = _Test(self._context, order, self._carried)

    def echoed(self, peer: Peer) -> None:
        if self._test:
            self._test.echoed(peer)


class _Test:
    """All that the machine's network carries counts, so a link that is only busy passes.

    It watches the clock to the end: a starved broker may reach its goal in one turn on a core.
    """

    def __init__(self, context: Context, order: m.TestSpeed, carried: Callable[[], int]) -> None:
        self._context, self._env, self._order = context, context.env, order
        self._filler = Body(np.zeros(_CHUNK, np.uint8))
        self._carried, self._before = carried, carried()
        self._began = self._looked = self._env.now()
        self._echoed, self._late = 0, 0.0
        self._result: tuple[int, float] | None = None
        self._over = False
        self._peers = [self._env.dial(address) for address in order.addresses]
        for peer in self._peers * _IN_FLIGHT:
            peer.send(m.Echo(), self._filler)
        self._env.later(_LOOK, self._look)

    def echoed(self, peer: Peer) -> None:
        if peer in self._peers:
            self._echoed += 2 * _CHUNK
            if self._echoed < self._order.goal:
                peer.send(m.Echo(), self._filler)
            else:
                self._measure()

    def end(self) -> None:
        self._over = True
        self._hang_up()

    def _hang_up(self) -> None:
        peers, self._peers = self._peers, []
        for peer in peers:
            peer.close()

    def _moved(self) -> int:
        return max(self._echoed, self._carried() - self._before)

    def _look(self) -> None:
        if self._over:
            return
        now = self._env.now()
        self._late += now - self._looked - _LOOK
        self._looked = now
        if now - self._began < TEST_SECONDS:
            if self._moved() >= self._order.goal:
                self._measure()
            return self._env.later(_LOOK, self._look)
        starved = self._late > (now - self._began) / 2
        self._context.tell(m.TestSpeedReply(self._order.number, *self._measure(), starved))

    def _measure(self) -> tuple[int, float]:
        """The bytes and the seconds, as they first were."""
        self._result = self._result or (self._moved(), self._env.now() - self._began)
        self._hang_up()
        return self._result
