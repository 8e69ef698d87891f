"""For getting a run going again, after the loss of a rank or a machine."""

from gridlink.config.times.periods import Interval
from gridlink.wire.messages.base import Message, Reply
from gridlink.wire.messages.requests import Request


class BeginJob(Request):
    """A supervisor asks where its job ends, before it starts any rank."""

    length: Interval
    alone: bool
    """It is the job's only supervisor."""


class JobEnd(Reply):
    time: int


class Relaunch(Request):
    """A supervisor is about to end these ranks, by component, or to start them."""

    ranks: dict[str, list[int]]
    supervisor: int = 0
    """Random. With `number`, which rises with each of its requests, it unmasks a late copy."""
    number: int = 0
    job: list[str] = []
    """As a job begins: the components that it starts, on any machine."""
    sound: dict[str, list[int]] = {}
    """Those of the ranks whose tasks still run, or have ended well. They may be spared."""
    whole: list[str] = []
    """The components whose ranks share one launcher, and so are spared all together or not."""


class Spared(Reply):
    """The answer to `Relaunch`: the ranks that have left the run, and neither end nor start."""

    ranks: dict[str, set[int]] = {}


class Exited(Request):
    """These ranks' processes have ended well, of their own accord."""

    ranks: dict[str, list[int]]
    supervisor: int = 0
    number: int = 0


class Restarting(Message):
    """To a rank: its component has restarted so often. Any life from before that is over."""

    restarts: int
