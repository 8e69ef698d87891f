"""About getting a shard's puts onto both of its holders' disks."""

from gridlink.wire.messages.base import Message, ToShard
from gridlink.wire.records import LogIndex


class SyncPuts(ToShard):
    """To the near holder: both disks are to have the puts that it has now, up to these times."""

    number: int
    before: dict[str, int]
    """By "component.output"."""


class PutsSynced(Message):
    shard: str
    epoch: int
    number: int
    reached: dict[str, int]
    """By the same outputs, the first put of any rank that a disk may lack."""
    log_index: LogIndex
    """A state on disk that is this new has those puts."""


class Written(ToShard):
    """From far: it has written the put of this entry, and all earlier ones, without a sync."""

    number: int


class WriteBase(ToShard):
    """From near to far, for the log. It changes nothing, but each holder then writes a base."""

    before: list[tuple[str, int, str, int]]
    """By component, rank and output. Either holder's state has the earlier puts from here on."""
    is_full: bool = False
    """Whether near has so many files unspent that puts must wait for the disks."""


class Sync(ToShard):
    """From near to far, for the log. It changes nothing, but both holders then write the shard."""

    number: int
