"""What the coordinator knows of a job at one instant. The policy only reads it."""

from collections.abc import Callable, Collection, Mapping, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from gridlink.cluster.diagnosis.stragglers import Straggler
from gridlink.cluster.metadata import ClusterMetadata
from gridlink.cluster.outcomes import Exits, Verdict
from gridlink.wire import messages as m
from gridlink.wire.folder import BrokerInfo
from gridlink.wire.job import Exit, Machine, Outcome, Process, TaskKey, TaskRecord, Vacancy
from gridlink.wire.status import Status

Rank = tuple[str, int]


class Hang(NamedTuple):
    start: int
    """Of the rank's task."""
    what: str
    """It follows the rank's name in a sentence."""


@dataclass(frozen=True)
class Survey:
    """What the brokers have said of the ranks. It began after the launcher's report had come."""

    status: Status
    stops: int
    """The record's, when it began."""
    missing: list[Rank]
    """The ranks that others wait for, and that have long had no process."""
    hung: Mapping[Rank, Hang]
    judge: Callable[[Exits], Verdict]


@dataclass(frozen=True)
class MissingMachine:
    silence: float
    """The seconds since it had a broker, or since one of its ranks made a call."""
    is_dead: bool
    replay: Mapping[str, float]
    """By component, the seconds that it had worked since its checkpoint when the silence began."""
    is_compared: bool
    """This turn's survey was compared with an earlier one, so its ranks' calls would have shown."""


@dataclass(frozen=True, kw_only=True)
class AbsentBroker:
    card: BrokerInfo
    machine: str
    silence: float
    is_needed: bool
    """Some shard stands still for want of it."""
    is_dead: bool
    is_overdue: bool
    """It is dead, its lock is free, or it has been silent for `timeouts.lost`."""
    loses_nothing: bool
    """An heir with its disk would have every put that it has acknowledged, or may yet."""


@dataclass(frozen=True)
class Losses:
    missing: Mapping[str, MissingMachine] = field(default_factory=dict)
    ending: Sequence[str] = ()
    """The machines whose brokers have had SIGTERM. Their ranks may have had it too."""
    absent: Sequence[AbsentBroker] = ()
    since_return: float = 0.0
    """The seconds since a machine last came back."""
    is_unnoticed: bool = False
    """A dead machine's broker has yet to be missed. Others may have died with it."""

    @property
    def holds_up_a_shard(self) -> bool:
        return self.is_unnoticed or any(broker.is_needed for broker in self.absent)

    def troubles(self, machine: str) -> bool:
        return machine in self.missing or machine in self.ending


@dataclass(frozen=True, kw_only=True)
class AbsentShare:
    """A share of `--share` whose machine does not answer."""

    vacancy: Vacancy
    """What a spare would take over."""
    machine: str
    components: Collection[str]
    silence: float
    replay: Mapping[str, float]
    """As in `MissingMachine`."""
    has_come: bool
    """Its machine has been in this job."""
    is_dead: bool
    """The operator has given its broker up, or there is proof that it has ended."""
    has_hung_up: bool
    """Its broker's connection was closed. So that process has ended, and is not merely cut off."""
    is_compared: bool
    """Its ranks' calls would have shown: two surveys were compared, or one found none connected."""
    is_done: bool
    is_missed: bool
    """It has a rank that has neither closed nor been detached."""
    called_ago: float
    """The seconds since a spare was told to take it over."""


@dataclass(frozen=True, kw_only=True)
class Shares:
    """All the machines of a job of `--share` commands."""

    absent: Sequence[AbsentShare]
    vacated: Sequence[Vacancy]
    """The shares whose ranks have been ended, to move from a sick or slow machine."""
    spares: int
    since_return: float
    """As in `Losses`."""
    idle_for: float | None
    """The seconds for which every share that answers has been done, if they all are."""
    unlaunched: set[str] | None
    """The states of the ranks that have no command. None unless a survey has just shown them."""
    quiet_for: float
    """The seconds for which those states have not changed."""
    is_known_run: bool
    """False while seeds that have lost their disks could pass for those of a new run."""
    is_awaiting_disks: bool
    """A shard waits for a holder to come back, as after a power cut. Its ranks are told so."""
    is_open_to: Callable[[Vacancy, int], bool]
    """Whether no other spare than this is on its way there."""
    loses_nothing: Callable[[Vacancy], bool]
    """False if a spare would end the life of a broker that has the last copy of some steps."""


@dataclass(frozen=True, kw_only=True)
class SharesVerdict:
    """What `shares.judge` has last found. Each share's turn goes by it."""

    outcome: Outcome | None = None
    outcome_if_failing: Outcome | None = None
    """For a share that has a failed task."""
    is_suspect: bool = False
    """A machine has been silent for so long that it may explain any task's failure."""
    is_over: bool = False
    has_spare: bool = False


@dataclass(frozen=True)
class Facts:
    now: float
    view: ClusterMetadata
    machines: Mapping[str, Machine]
    processes: Mapping[TaskKey, Process]
    reported_at: Mapping[TaskKey, float | None]
    """When each exit was first reported as it stands now. None means by this very report."""
    survey: Survey | None
    """There is one whenever a task has exited, is in trouble, or is to start again."""
    spared: Callable[[m.Relaunch], dict[str, set[int]]]
    """The ranks that such a request would leave alone, since they have left the run."""
    is_replayable: Callable[[], bool]
    """Whether some steps are lost, and a `RollBack` would have them put again."""
    resumed: Callable[[], dict[str, int]]
    """Where each output goes on after an unclean end, once every shard is back."""
    losses: Losses
    shares: SharesVerdict
    stragglers: Mapping[Rank, Straggler]
    slow_shares: Collection[str]
    """Of the machines whose brokers have been tested, and have slow processors."""
    time_left: float | None
    next_cut_needs: float
    """Seconds, at the best pace of this job. It is 0 unless a cut has just been made."""

    def process(self, task: TaskRecord) -> Process | None:
        """That of its present start, if it is to have one."""
        found = self.processes.get(task.key)
        return found if found and task.state == "started" and found.start == task.start else None

    def exit(self, task: TaskRecord) -> Exit | None:
        return found.exit if (found := self.process(task)) else None

    def exit_age(self, task: TaskRecord) -> float:
        since = self.reported_at.get(task.key)
        return 0.0 if since is None else self.now - since

    def is_in_doubt(self, task: TaskRecord) -> bool:
        """Whether one of its machines may be going down. An unplaced task may be on any."""
        return any(map(self.doubts, set(task.machines or self.machines)))

    def doubts(self, machine: str) -> bool:
        return self.machines[machine].is_in_doubt or self.losses.troubles(machine)
