"""What the coordinator knows of a job at one instant. The policy only reads it."""

from collections.abc import Callable, Collection, Mapping, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from gridlink.cluster.diagnosis.stragglers import Straggler
from gridlink.cluster.metadata import ClusterMetadata
from gridlink.cluster.outcomes import Exits, Verdict
from gridlink.wire import messages as m
from gridlink.wire.folder import BrokerInfo
from gridlink.wire.job import Exit, Machine, Process, TaskKey, TaskRecord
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
