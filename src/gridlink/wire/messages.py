"""Every message of the protocol. Bulk bytes travel beside a message, as its body."""

from typing import Annotated, Literal, Union

from msgspec import Meta, Struct

from gridlink.config.coupling import Coupling
from gridlink.config.spec import ComponentSpec
from gridlink.wire.folder import Card
from gridlink.wire.records import DiskState, Holder, Placement
from gridlink.wire.report import Failure, Health, Holdup, Pace, RankReport
from gridlink.wire.status import Status, Timing

PROTOCOL = 2
ANY = 1 << 62
"""A model time later than every other."""
Time = Annotated[int, Meta(ge=0, le=ANY)]
"""One that a ledger adds to. Past 64 bits, the ledger could never be stored again."""


class Message(Struct, tag=True, array_like=True, gc=False):
    pass


class Hello(Message):
    """The first message on every connection."""

    protocol: int
    token: str
    callee: str
    """Which life of a rank the caller means to reach; empty for any broker."""


class Ping(Message):
    pass


class Pong(Message):
    life: int


# A rank's calls, to its shard's head. Those that change the shard go on down the chain.


class ToShard(Message):
    """For one epoch of a shard. It waits for that epoch, and is dropped after it."""

    shard: str
    epoch: int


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


# Answers to a rank, or to a command.


class Reply(Message):
    ticket: int


class Okay(Reply):
    pass


class Failed(Reply):
    """With ticket 0, it ends this life of the rank."""

    failure: Failure


class Notice(Reply):
    """The call is in hand. The text, if any, says who holds it up."""

    text: str
    aloud: bool
    """Whether to log it. One waiting rank speaks for its component."""


class Joined(Reply):
    outputs: dict[str, int]
    """The first unsaved put of each."""
    inputs: dict[str, tuple[int, int, int]]
    """For each, the oldest read kept, the first unread, and the last that a life may begin at."""
    recovered: bool
    """Whether the shard may have forgotten calls, since it was read from a disk."""
    resumed: bool
    """Whether the rank's subscriptions may have ended while it was away."""


class Credit(Reply):
    held_from: int


Outcome = Literal["same", "differs", "forgotten"]
"""How a put compares with the saved piece of its step."""


class Saved(Reply):
    outcome: Outcome
    held_from: int
    freed: list[int]
    """Slots that the rank may write again."""


class Schedule(Reply):
    """The body is the rank's part of the schedule."""

    input: str


class Delivery(Reply):
    """The body is all that the rank needs for one read."""

    addresses: dict[int, tuple[int, str]]
    """The life and address of producer ranks, for direct routes."""


class Pushed(Message):
    """The body is the delivery of a read that a put asked for. With none, ask again."""

    input: str
    time: int


class Oldest(Reply):
    time: int


class Locate(Message):
    """Asks for a shard's placement, now and whenever it changes."""

    shard: str


class Moved(Message):
    placement: Placement


class Checkpointed(Message):
    time: int


# From rank to rank.


class Lane(Message):
    """The body is the table by which the producer is to pack this consumer's packets."""

    coupling: Coupling


class Packet(Message):
    """The body is one route's bytes for a read. With no body or draft, the holders have them."""

    time: int
    draft: bytes = b""
    """The digest of the draft that has those bytes."""


class Draft(Message):
    """The body is a long packet, sent while its piece is being saved. It is not to be read yet."""


# Down the chain, and between the two holders.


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
    """The body is the shard's intake for this coupling."""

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


# Between a consumer's shard and a producer's.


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


class Pull(FromShard):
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


class Inspect(Call):
    """A command's request for a component's registrations, or for a coupling's intake."""

    what: Literal["registrations", "intake"]
    name: str


class Tunnel(Message):
    """All that follows on this connection, both ways, is passed on to the broker of this life."""

    life: int


# The two-hop exchange.


class Relaying(Message):
    pass


class Divert(Relaying):
    """Opens a detour beside this connection."""

    key: int
    caller: Holder


class Numbered(Relaying):
    """A message of that detour, by one hop."""

    number: int
    text: bytes


class Freight(Relaying):
    """The body is parcels, to be gathered on this topic. With none, they are the receiver's own."""

    ticket: int
    topic: str
    time: int
    """Of the latest read that they concern."""


class Receipt(Relaying):
    ticket: int
    arrived: bool
    """Whether every parcel of the freight is with the broker that it is for."""


# Requests for the coordinator, which any broker relays.


class Request(Message):
    ticket: int


class Claim(Request):
    """Begins a life of a rank, if its last life is `after`."""

    component: str
    rank: int
    home: str
    after: int


class Claimed(Reply):
    granted: bool
    life: int
    shard: str
    generation: int
    restart_time: int


class Admit(Request):
    """Adds a consumer that is not in the run file."""

    name: str
    spec: ComponentSpec


class Admitted(Reply):
    component: str


class Mark(Request):
    component: str
    rank: int
    life: int
    time: int


class Marked(Reply):
    restart_time: int


class Detach(Request):
    component: str


class Drain(Request):
    broker: str
    command: int = 0
    """Random, and the same in every copy that one command sends."""


class Standby(Request):
    """A spare machine asks whether it is needed. `Okay` means that it is not."""

    spare: int


class Vacancy(Reply):
    broker: str
    share: str


class Restart(Request):
    """A machine restarts its ranks of a component, and knows of `seen` earlier restarts."""

    component: str
    seen: int
    broker: str
    machine: str


class Glance(Request):
    """The one request that any broker answers itself. `Okay` means that it cannot yet."""


class Restarted(Reply):
    counts: dict[str, int]


class Stop(Request):
    pass


class Inquire(Request):
    pass


class Told(Reply):
    status: Status


class Browse(Request):
    pass


class Browsed(Reply):
    records: dict[str, bytes]


# Between a broker and the coordinator.


class Seek(Message):
    """Asks a seed to say so whenever it is the coordinator."""


class Lead(Message):
    """The sender is the coordinator of this term."""

    term: int


class Enlist(Message):
    card: Card
    disks: dict[str, DiskState]
    health: Health


class Update(Message):
    """Its body holds records, packed once for all the brokers."""


class Beat(Message):
    health: Health
    waiting: bool
    pace: Pace = "overdue"


class Ready(Message):
    """The sender has the whole shard for this epoch."""

    shard: str
    epoch: int
    stored: bool


class Broken(Message):
    """This epoch cannot go on, though both holders may live."""

    shard: str
    epoch: int
    damaged: int = 0
    """The life of a holder whose copy has rotted, if that is why."""


class Suspect(Message):
    life: int


class Sketch(Message):
    """A shard's footprint of one component."""

    component: str
    shard: str
    footprint: bytes


class Fault(Message):
    component: str
    text: str
    kind: str = "ConfigError"


class Survey(Message):
    round: int


class Surveyed(Message):
    round: int
    health: Health
    ranks: list[RankReport]
    holdups: list[Holdup]


class Verdict(Struct, array_like=True):
    calls: list[tuple[str, int, int, int]]
    """Component, rank, life and ticket."""
    text: str
    aloud: bool
    failure: Failure | None


class Verdicts(Message):
    verdicts: list[Verdict]


class AllWell(Message):
    """Stands in for a survey and its verdicts, while every producer keeps putting."""


class Stored(Message):
    """The sender has stopped serving, and its disk has this."""

    disks: dict[str, DiskState]


class Retire(Message):
    """The broker is to exit."""


def kinds_of(kind: type[Message]) -> list[type[Message]]:
    """For a busy path: `isinstance` with a base class of messages is slow."""
    below = kind.__subclasses__()
    return [leaf for sub in below for leaf in kinds_of(sub)] if below else [kind]


AnyMessage = Union[tuple(kinds_of(Message))]  # type: ignore[valid-type]  # noqa: UP007
