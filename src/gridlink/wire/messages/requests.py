"""Requests for the coordinator, which any broker relays, and their answers."""

import zlib
from typing import Literal

from msgspec import Struct, msgpack
from msgspec.structs import replace

from gridlink.config.spec import ComponentSpec
from gridlink.wire.folder import BrokerInfo
from gridlink.wire.messages.base import Message, Reply
from gridlink.wire.records import EastwardFields
from gridlink.wire.report import ProgressSummary
from gridlink.wire.status import RankStatus, Status


class Request(Message):
    ticket: int


class Command(Request, kw_only=True):
    """An operator's. A broker that has yet to learn its own run takes any greeting."""

    run_id: str = ""


class RegisterRank(Request):
    """Begins a life of a rank, if its last life is `after`."""

    component: str
    rank: int
    home: str
    after: int
    run: str
    """The fingerprint of its run file."""
    machine: str | None = None
    """The one that it runs on, if a broker does too."""
    start: str = ""
    """The launcher's name for this start of all the component's ranks, if it has one."""


class RegisterRankReply(Reply):
    granted: bool
    life: int
    shard: str
    generation: int
    restart_time: int
    run_id: str = ""
    restarts: int = 0
    rewinds: tuple[int, ...] = ()
    job_end: int = 0
    left_at: int | None = None
    """The rank's last checkpoint, if its component's have gone on without it."""
    detached: bool = False
    """The rank has, for good, while others of its component read on."""
    launch: int = 0
    """As in `Join`."""
    lost_at: dict[int, int] = {}
    """As in `RunRecord`."""


class AttachGuest(Request):
    """Adds a consumer that is not in the run file."""

    name: str
    spec: ComponentSpec
    rank: int = 0
    cells: bytes = b""
    """The digest of the rank's registration: its grids and its cells."""


class AttachGuestReply(Reply):
    component: str


class AwaitGuestStart(Request):
    """Asks whether every shard that may put for the guest now keeps its steps."""

    component: str


class GuestStart(Reply):
    awaited: list[str]
    """The shards that are not yet known to, after a second of waiting."""
    begins: dict[str, int] = {}
    """By coupling: the earliest read that any producer rank then kept."""


class CommitCheckpoint(Request):
    """The last of a shard's ranks to take a checkpoint speaks for them all."""

    component: str
    rank: int
    life: int
    time: int
    lives: dict[int, int] = {}
    """By rank, the life that took it."""
    generation: int = 0
    """In which the rank joined."""


class CommitCheckpointReply(Reply):
    restart_time: int


class AwaitDisks(Request):
    """It is answered once two disks have the puts that the rank has made and read."""

    component: str
    rank: int
    generation: int
    closed_life: int = 0
    """The rank's life, if that has closed and so makes no more puts."""


class Detach(Command):
    component: str
    life: int = 0
    """Of a rank that speaks for itself. If another has taken its place, that one stays."""
    rank: int = 0
    last_read: int = -1
    closed: bool = False
    unwinding: bool = False
    """As in `Close`. Only the rank's exit can then show that the close was meant."""
    checkpoint: int = 0
    """The last that the rank has taken."""


class Drain(Command):
    broker: str
    command: int = 0
    """Random, and the same in every copy that one command sends."""
    lost: bool = False


class Recover(Request):
    """Empty records are to be rebuilt from the brokers' copies."""

    go_back: bool = False
    """Even if the run may have gone on since those were made."""


class Rewind(Command):
    """It does nothing unless the run is still in this history."""

    cut: int
    history: int
    latest: int | None = None
    """If given, the last cut must still be this: a model may remove the files of earlier ones."""
    by_itself: bool = False
    """A supervisor asks for it, and no user."""


class DeclareRole(Request):
    """Which of Gridlink's programs the component is, until its rank 0 next joins."""

    component: str
    role: Literal["stand-in", "archive"]


class DeclareEastward(Request):
    """A stand-in's word before it puts. It stands until the next."""

    component: str
    fields: EastwardFields | None


class DeclareRegional(Request):
    """A stand-in is about to join with only a region of some grid. It stands until an edit."""

    component: str


class Absence(Struct, frozen=True, kw_only=True):
    """A broker of this job that does not answer."""

    card: BrokerInfo
    seconds: float
    """Since it was missed, or since its supervisor last spoke."""
    drained: bool
    needed: bool
    """Some shard stands still for want of it."""


class GetLosses(Request):
    """Like `GetProgress`, it takes no survey."""


class Losses(Reply):
    absent: list[Absence]
    generation: int
    replayable: bool
    """Some steps are lost, and a `RollBack` would have them put again."""
    quorum: bool = True
    """False if the records take no writes, and that is no mere stall."""


class RollBack(Request):
    """Each component goes back to its own checkpoint, unless the run has left this generation."""

    generation: int


class AwaitEnd(Request):
    """From a machine that may have no broker to tell it. The answer comes when the run stops."""

    machine: int
    """Random. Only its latest request is answered."""
    life: int = 0
    """Of its broker. The request shows that the machine lives, even if that does not."""


class Ended(Reply):
    finished: bool
    cut_short: bool
    lost: bool = False


class Restart(Request):
    """A machine restarts its ranks of a component, and knows of `seen` earlier restarts."""

    component: str
    seen: int
    broker: str
    machine: str
    whole: bool = False
    """All its ranks start again, though it takes no checkpoints."""
    along: list[str] = []
    """Readers that may have seen a close. They restart in the same moment, on every machine."""


class GetRestartCounts(Request):
    """The one request that any broker answers itself. `Okay` means that it cannot yet."""

    seen: dict[str, int] | None = None
    """If given, the answer waits until the counts of restarts are others."""


class GetRestartCountsReply(Reply):
    counts: dict[str, int]


class Stop(Command):
    failed: str = ""
    """The machine whose failure is the reason, if that is it."""
    finished: bool = False
    """All the run's ranks have finished."""
    cut_short: bool = False
    """Some rank is known not to have closed."""
    lost: bool = False
    """The machine that has `failed` is lost."""


class GetProgress(Request):
    """Unlike `GetStatus`, it is answered from the last heartbeats, and costs next to nothing."""


class GetProgressReply(Reply):
    progress: ProgressSummary


class GetStatus(Request):
    pass


class GetStatusReply(Reply):
    rest: Status
    """All but the ranks."""
    pages: list[bytes]
    """The ranks, encoded already, so that a broker passes them on without looking at each."""

    @staticmethod
    def page_of(ranks: list[RankStatus]) -> bytes:
        return zlib.compress(msgpack.encode(ranks), 1)

    @property
    def status(self) -> Status:
        pages = (
            msgpack.decode(zlib.decompress(page), type=list[RankStatus]) for page in self.pages
        )
        return replace(self.rest, ranks=[rank for page in pages for rank in page])


class GetMetadata(Request):
    keys: tuple[str, ...] = ()
    """How those that are wanted begin."""


class GetMetadataReply(Reply):
    records: dict[str, bytes]
