"""A rank's calls, to its shard's head. Those that change the shard go on down the chain."""

from typing import Literal

from gridlink.wire.messages.base import Time, ToShard
from gridlink.wire.report import Failure
from gridlink.wire.status import Timing


class Call(ToShard):
    ticket: int


class Attach(Call):
    """Says whose connection this is, to both holders."""

    component: str
    rank: int
    life: int
    attachment: int
    generation: int
    saved: dict[str, int] = {}
    """The last put of each output that this life has had acknowledged."""


class Join(Call):
    """The body is the rank's registration, or a heritage that holds it."""

    host: str
    pid: int
    address: str
    inherits: bool = False


class Want(Call):
    """Asks for credit for a put."""

    output: str
    time: Time


class Put(Call):
    """The body is the piece. The tail finds the same bytes at `slot` of the rank's segment."""

    output: str
    time: Time
    slot: int
    reads: dict[str, Time] = {}
    """Asks in advance for the next read of these inputs. Each has the word of its place here."""


class Ask(Call):
    input: str
    time: Time
    fetch: bool
    """Whether the holders are to deliver the read, not just record it."""
    schedule: bool
    """Whether the rank lacks its part of the schedule."""


class Done(Call):
    input: str
    time: Time


class Probe(Call):
    """Asks for the first read that all the rank's producers still keep."""

    input: str


class Checkpoint(Call):
    time: int


class Close(Call):
    pass


class Cancel(Call):
    """The rank no longer waits on this ticket."""


class Timed(Call):
    timing: Timing


class Explain(Call):
    """Why the rank makes no calls, or empty once it does again."""

    reason: str


class Abort(Call):
    cause: Failure


class Inspect(Call):
    """A command's request for a component's registrations, or for a coupling's intake."""

    what: Literal["registrations", "intake"]
    name: str
