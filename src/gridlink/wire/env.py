"""All that a broker's logic may ask of the world: real sockets, or a simulator."""

from collections.abc import Callable
from typing import Literal, Protocol, TypeVar

from gridlink.wire.body import Body
from gridlink.wire.courier.core import Courier, Lane
from gridlink.wire.folder import BrokerInfo
from gridlink.wire.inbox import Inbox
from gridlink.wire.lines import Line, Lines, Taken, Writer
from gridlink.wire.messages import Message
from gridlink.wire.segment import Segment

T = TypeVar("T")
Pool = Literal["turn", "compute", "fold", "plan", "disk", "store"]
"""Where a job runs. One that is for a "turn" is too short to be worth handing to a thread. Folds
have their own few threads, so that no bundle queues behind them."""


class Peer(Protocol):
    """A connection. Messages arrive in order until it closes, which both ends come to know."""

    segment: Segment | None
    silent_for: float
    """How long the other end had been silent when the connection closed."""
    hung_up: bool
    """Whether it was the other end that closed it."""

    @property
    def closed(self) -> bool: ...

    def send(self, message: Message, body: Body | None = None) -> None: ...

    def close(self) -> None: ...

    def lend(self, taken: Taken) -> Line | None:
        """Have a native thread read it from now on.

        It is for the handler of one of its messages, and gives None if that cannot be done now.
        """

    def probe_rarely(self, seconds: int) -> None:
        """While nothing is sent, check only so often that the other machine is there.

        The connection then outlasts a silence that is longer by as much.
        """

    def outlast(self, seconds: float) -> None:
        """Go on probing through a silence of so long."""

    def lane(self) -> Lane | None:
        """By which the courier may use it. None if it is closed, or under TLS."""

    def silence(self) -> float:
        """Seconds since the other machine last answered. Infinite once it has closed."""

    def quiet(self) -> float:
        """Seconds since data last came, if only part of a message. Infinite once it has closed."""

    def is_stopped(self) -> bool:
        """Whether it is a process of this host that a signal or a debugger has stopped."""


class Env(Protocol):
    """No timer, job or dial calls back before the call that asks for it has returned."""

    courier: Courier
    inbox: Inbox
    lines: Lines

    def now(self) -> float: ...

    def later(self, delay: float, action: Callable[[], None]) -> None:
        """With no delay, the action runs after the messages that have already arrived."""

    def work(
        self,
        pool: Pool,
        job: Callable[[], T],
        done: Callable[[T], None],
        failed: Callable[[Exception], None],
    ) -> None:
        """Run a job that blocks or takes long on another thread, and call back on this one."""

    def writer(self) -> Writer:
        """One that is running. Raises OSError if it can have no thread."""

    def redeliver(self, peer: Peer, message: Message, body: Body | None) -> None:
        """Receive a message again, at once. If it is at fault, only its connection is closed."""

    def dial(self, address: str) -> Peer: ...

    def seeds(self) -> list[str]:
        """The addresses of the brokers that may be the coordinator."""

    def ended(self, cards: list[BrokerInfo]) -> list[BrokerInfo]:
        """Those of these brokers that are known to be dead. It blocks, so it is for `work`."""

    def exit(self) -> None: ...


def gathering_time(last_write: float) -> float:
    """For how long a write waits for others to share it. One that just misses it waits for two."""
    return min(last_write / 16, 0.05)


class Timer:
    """Runs an action once, after the delay that it was first set to or a far shorter one."""

    def __init__(self, env: Env, action: Callable[[], None]) -> None:
        self._env = env
        self._action: Callable[[], None] | None = action
        self._delay: float | None = None
        self._round = 0

    @property
    def pending(self) -> bool:
        return self._delay is not None

    @property
    def cancelled(self) -> bool:
        return self._action is None

    def set(self, delay: float = 0.0) -> None:
        if self._delay is None or delay < self._delay / 2:
            self._delay = delay
            expected = self._round
            self._env.later(delay, lambda: self._ring(expected))

    def cancel(self) -> None:
        """For good."""
        self._action = None

    def _ring(self, expected: int) -> None:
        if expected == self._round and self._action:
            self._round += 1
            self._delay = None
            self._action()
