"""What the coordinator knows of a job at one instant. The policy only reads it."""

from collections.abc import Callable, Mapping
from dataclasses import dataclass
from typing import NamedTuple

from gridlink.cluster.metadata import ClusterMetadata
from gridlink.wire import messages as m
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
    judge: Callable[[m.JudgeExits], m.ExitVerdict]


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
    is_replayable: bool
    """Some steps are lost, and a `RollBack` would have them put again."""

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
        return any(self.machines[name].is_in_doubt for name in task.machines or self.machines)
