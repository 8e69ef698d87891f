"""Between a consumer's shard and a producer's."""

from gridlink.wire.messages.base import ToShard
from gridlink.wire.report import Failure


class FromShard(ToShard):
    origin: str
    origin_epoch: int
    coupling: str

    def way_back(self) -> tuple[str, int, str, int, str]:
        """The first fields of an answer."""
        return self.origin, self.origin_epoch, self.shard, self.epoch, self.coupling


class Consult(FromShard):
    """The body is a planning query. With none, it asks for the registrations of a component."""

    tile: int = 0


class Commission(FromShard):
    """The body is a run of target cells, for the shard to sum as a deputy. Advice answers it."""

    tile: int = 0


class Advice(FromShard):
    """The body is the answer."""

    failure: Failure | None
    tile: int = 0


class Follow(FromShard):
    """Tells the producer's head which producer ranks each consumer rank needs."""

    needs: dict[int, list[int]]


class Cursors(FromShard):
    """In the order of `Follow.needs`, after `number` writes to the consumer's shard."""

    number: int
    unread: list[int]
    kept: list[int]
    closed: list[bool]


class Sound(FromShard):
    """Asks the producer's head which reads it still keeps."""

    rank: int
    ticket: int


class Sounded(FromShard):
    rank: int
    ticket: int
    oldest: int


class Offer(FromShard):
    """The body is the table by which the producer's tail is to pack bundles."""

    direct: bool
    patient: bool = False
    """Whether its ranks need so many shards that serving some of them early seldom helps."""


class Pull(FromShard):
    time: int
    ranks: list[int]


class Requisition(FromShard):
    """A pull from a deputy, which answers each rank apart."""

    time: int
    ranks: list[int]


class Bundle(FromShard):
    time: int
    ranks: list[int] | None
    """The consumer ranks that the body serves; None for all that the table has."""
    addresses: dict[int, tuple[int, str]]


class Refusal(FromShard):
    time: int
    ranks: list[int]
    failure: Failure
