"""What the coordinator tells about a run. `gridlink status --json` prints a `Status`."""

from collections.abc import Iterable
from functools import cached_property
from typing import Literal

from msgspec import Struct

RankState = Literal["absent", "running", "waiting", "closed", "lost"]
Slowness = Literal["", "network", "processor", "disk"]
CauseKind = Literal["deadlock", "lost", "absent", "closed", "behind", "computing", "brokers"]

SEEDS = 3
"""How many brokers run a member of the run's own etcd."""


class Timing(Struct):
    """Seconds of wall time in a rank's present life, from its first put or get."""

    computing: float = 0.0
    waiting: float = 0.0
    """In a get for data, or in a put for a consumer."""
    inside: float = 0.0
    """In Gridlink otherwise: saving, packing, regridding."""
    model_seconds: int = 0
    """The model time that it covered meanwhile."""


class BrokerStatus(Struct, kw_only=True):
    name: str
    pid: int
    data_dir: str
    state: Literal["up", "draining", "down"]
    host: str = ""
    machine: str = ""
    address: str = ""
    coordinator: bool = False
    votes: bool | None = None
    """For a seed that is up and runs a member of the run's own etcd: whether that votes."""
    memory_bytes: int = 0
    disk_bytes: int = 0
    disk_error: str = ""
    slow: Slowness = ""
    """What is far slower on its machine than on others. It is given no other machine's copies."""
    was_slow: Slowness = ""
    """What last was, in this job."""
    is_busy: bool = False
    """Its ranks put so much that any other machine is slowed by holding their copy."""
    drained: bool = False
    """It is down because `gridlink drain` sent it away. Its machine's ranks may go on."""
    awaited: bool = False
    """It is down, and may have the only sound copy of a shard, which waits for it."""
    unfinished: bool = False
    """Its machine runs a `--share` of the ranks, whose processes have not all exited well."""


class RankStatus(Struct, kw_only=True, gc=False):
    component: str
    rank: int
    state: RankState = "absent"
    holders: list[str] = []
    """The brokers that have all its data now, its own machine's first."""
    host: str = ""
    pid: int = 0
    life: int = 0
    outputs: dict[str, int] = {}
    """The time of each output's first unsaved put."""
    inputs: dict[str, int] = {}
    """The time of each input's first unread read."""
    call: str = ""
    """The call that it waits in, such as `get("sea", t=3600)`."""
    timing: Timing | None = None
    speed: float | None = None
    """Model seconds for each second of wall time, in its recent steps."""
    ended: bool = False
    """Whether its readers may have had `EndOfStream`, even if it is now being restarted."""
    parting: str = ""
    """The name of the error on which its last life left, if it said."""
    broke_off: bool = False
    """It has closed while an exception was being raised, as in `finally`."""
    time: int | None = None
    """Of its last put or get."""
    inherited: dict[str, int] = {}
    """By output, the first put made since the run's last upgrade or edit, unless that is 0."""
    one_copy: dict[str, tuple[int, int]] = {}
    """By output, the times of the first and the last put that a new holder has yet to copy."""
    away: float = 0.0
    """Seconds since its process left its brokers, if they saw that."""
    replaced: bool = False
    """Its supervisor has ended this life, and the next has yet to join."""
    is_old: bool = False
    """Its last life joined before the brokers last started, or the run was rewound."""
    suspended: bool = False
    """Its process is known to be stopped, by a signal or a debugger."""
    slowdown: float = 0.0
    """If its own computing has lately slowed its steps: how many times as long they now take."""


class InputStatus(Struct, kw_only=True):
    consumer: str
    input: str
    producer: str
    output: str
    behind: int
    """Saved reads that the consumer's slowest rank has not made."""
    max_behind: int


class ComponentStatus(Struct, kw_only=True):
    name: str
    ranks: int
    joined: int
    time: int | None
    """The model time of its slowest rank's last put or get."""
    restart_time: int = 0
    restarted_with: list[str] = []
    detached: bool = False
    """No more steps are kept for it. That holds for a lost member too."""
    is_lost: bool = False
    """Its member has been given up."""
    guest: bool = False


class LostMember(Struct, frozen=True):
    """A member of the ensemble that has been given up."""

    member: int
    cause: str
    cut: int | None = None
    """The run goes on from here without it. It is None until the run has gone back."""

    def __str__(self) -> str:
        since = "is being given up" if self.cut is None else f"is lost from t={self.cut} on"
        return f"Member {self.member} {since}: {self.cause}"


class Cause(Struct, kw_only=True):
    """The end of one or more chains of waits."""

    kind: CauseKind
    component: str
    rank: int
    time: int
    text: str
    """One sentence for people, naming who waits and for whom."""
    idle: float = 0.0
    """Seconds since a computing rank's last call."""
    waiters: dict[str, int] = {}
    """How many ranks of each component it holds up."""


class Status(Struct, kw_only=True, dict=True):
    run: str
    generation: int = 0
    rewinds: tuple[int, ...] = ()
    """The cut of each rewind that the run has had, in order."""
    lost_members: tuple[LostMember, ...] = ()
    resumed: dict[str, int] = {}
    """If this job follows an unclean end: by "component.output", the first put that it lacked."""
    causes: list[Cause] = []
    """The gravest first."""
    components: list[ComponentStatus] = []
    inputs: list[InputStatus] = []
    brokers: list[BrokerStatus] = []
    ranks: list[RankStatus] = []

    def ranks_of(self, component: str, numbers: Iterable[int] | None = None) -> list[RankStatus]:
        """All of its ranks, or those with these numbers, in order.

        The first call indexes `ranks`, since every machine's launcher may ask about its own.
        """
        own = self._by_component.get(component, {})
        return [own[n] for n in (own if numbers is None else sorted({*numbers})) if n in own]

    @cached_property
    def _by_component(self) -> dict[str, dict[int, RankStatus]]:
        found: dict[str, dict[int, RankStatus]] = {}
        for each in self.ranks:
            found.setdefault(each.component, {})[each.rank] = each
        return found
