"""Down the chain, and between the two holders."""

from gridlink.config.coupling import Coupling
from gridlink.wire.messages.answers import Credit
from gridlink.wire.messages.base import Message, ToShard
from gridlink.wire.messages.calls import Ask, Checkpoint, Close, Done, Join, Put


class Wire(Message):
    """Sets the couplings that the shard serves."""

    couplings: dict[str, Coupling]
    departed: list[str]
    """Guests that have left."""


class Release(Message):
    floors: list[tuple[str, int, int]]
    """Coupling, producer rank, and the first read to keep."""
    credits: list[tuple[str, int, tuple[int, int], Credit]] = []
    """Component, rank, attachment and answer. The tail sends these, so that no rank has credit
    for which only one holder has made room."""


class Planned(ToShard):
    """The body is the shard's intake for this coupling, or as a deputy for `COUPLING/DIGEST`."""

    coupling: str


RankWrite = Join | Put | Ask | Done | Checkpoint | Close


class Entry(ToShard):
    """One write, in the head's order."""

    number: int
    write: RankWrite | Wire | Release | Planned
    sync: bool
    """Whether both holders must have it on disk before it is answered."""
    component: str = ""
    rank: int = 0
    attachment: tuple[int, int] = (0, 0)
    held_from: int = 0
    size: int = 0
    digest: bytes = b""


class Synced(ToShard):
    number: int


class Seed(ToShard):
    """Asks the source for the shard."""


class Snapshot(ToShard):
    """The body is the shard's ledger, without the blobs that it names."""


class Lack(ToShard):
    digests: list[bytes]


class Fill(ToShard):
    """The body is a blob. With none, the sender has no sound copy."""

    digest: bytes
