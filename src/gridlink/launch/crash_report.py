"""Tells the crash that ended a run from the errors that followed from it."""

import re
import signal
from collections.abc import Sequence
from dataclasses import dataclass, replace
from pathlib import Path

from gridlink.errors import GridlinkError
from gridlink.launch.tasks import Task
from gridlink.wire.status import RankStatus, Status

_SECONDARY = re.compile(r"\b(?:PeerLost|PeerStalled|EndOfStream|RunStopped): .*")
_OWN = re.compile(r"(?<!left on )\b(Deadlock|OutOfRange|ReplayMismatch): (?:.*?\bt=(\d+)\))?")
"""Not as a waiting rank logs it of another. The time is that of the call."""
CONTROLLER_AWAY = (
    r"(?:Unable to contact slurm controller|Socket timed out|Zero Bytes were|standby mode"
    r"|Communication \w+ failure|Message \w+ failure|Protocol authentication error"
    r"|Connection (?:refused|reset|timed out)|Resource temporarily unavailable)"
)
"""The words of Slurm's commands for a request that has had no answer."""
NO_STEP = re.compile(
    rf"srun: error: Unable to (?:confirm alloc|create step).*(?:{CONTROLLER_AWAY}|Memory required)"
)
"""Slurm 22.05 blames the memory if it has not heard from a node, as just after its own restart."""
_NO_SLURMD = re.compile(
    r"srun: error: Application launch failed: .*(?:[Cc]onnect|timed out|Zero Bytes)"
)
_INCURABLE = ("Deadlock", "OutOfRange", "ReplayMismatch")
_TRACEBACK = "Traceback (most recent call last):"
_CHAINED = re.compile(rf"(?:following exception|exception occurred):\s+{re.escape(_TRACEBACK)}")


class RunFailed(GridlinkError):
    """A component or broker crashed, and could not be restarted."""


class MachineLost(GridlinkError):
    """The job cannot do without a machine that it has lost, but a next job can go on."""


@dataclass(frozen=True)
class Crash:
    task: Task
    status: int
    words: str
    """The end of its output."""
    log: Path
    error: str = ""
    """The name of the error that it died of, if no restart can cure that. See `diagnosed`."""
    doubtful: bool = False
    """Whether only its output tells of that error, and its ranks have made later calls."""
    verdict: str = ""
    """Why the coordinator takes it for a crash, if its status does not show one."""
    place: str = ""
    """Where the first of its ranks to fail had come to, if the run can say."""
    remedy: str = ""
    """What to change, if the way in which it ended was meant."""

    @property
    def complaint(self) -> str:
        """The error about another process that it died of, if it did."""
        found = _SECONDARY.findall(self.words)
        return str(found[-1]) if found else ""

    @property
    def was_not_launched(self) -> bool:
        """srun has not reached the controller, or a node's slurmd, so the model is not at fault."""
        return bool(NO_STEP.search(self.words) or _NO_SLURMD.search(self.words))

    @property
    def killer(self) -> signal.Signals | None:
        # A shell or a launcher passes on its child's signal as 128 + the number.
        number = -self.status if self.status < 0 else self.status - 128
        return signal.Signals(number) if number in list(signal.Signals) else None

    def __str__(self) -> str:
        if self.verdict:
            return f"{self.task} {self.verdict}"
        if self.killer:
            return f"{self.task} was killed by {self.killer.name}"
        return f"{self.task} exited with status {self.status}"


def diagnosed(crash: Crash, output: str, status: Status | None) -> Crash:
    """By what its ranks told their brokers as they left, or else by its `output`.

    A model may log an error, go on, and die of something else. A launcher's status may be that of
    the other ranks, which it killed, and their tracebacks follow that of the cause.
    """
    task, checkpoint, partings = crash.task, 0, set[str]()
    reached = 0
    if status:
        own = [r for r in status.ranks if r.component == task.component]
        ranks = [rank for rank in own if task.rank in (None, rank.rank)]
        partings = {rank.parting for rank in ranks if rank.state != "absent"}
        reached = min((rank.time or 0 for rank in ranks), default=0)
        checkpoint = next(c.restart_time for c in status.components if c.name == task.component)
        crash = replace(crash, place=f"{checkpoint} {_place(ranks)}")
    if told := partings.intersection(_INCURABLE):
        return replace(crash, error=max(told))
    if task.rank is not None:
        if any(partings) or crash.killer not in (None, signal.SIGABRT):
            return crash
        output = _CHAINED.sub("", output).rpartition(_TRACEBACK)[2]
    found = _OWN.findall(_SECONDARY.sub("", output))
    ahead = [(name, time) for name, time in found if not time or int(time) >= checkpoint]
    if not ahead:
        return crash
    name, time = ahead[-1]
    return replace(crash, error=name, doubtful=bool(time) and reached > int(time))


def _place(ranks: list[RankStatus]) -> str:
    """Its first unsaved put would not do, since that stands still all through a replay."""
    joined = (rank for rank in ranks if not (rank.replaced or rank.state == "absent"))
    first = max(joined, key=lambda rank: (rank.state != "closed", rank.away), default=None)
    return f"{first.time} {first.inputs}" if first else "start"


def root_cause(fatal: Crash, crashes: Sequence[Crash]) -> Crash:
    """`fatal`, or the latest crash of the component that it complains of."""
    for crash in reversed(crashes):
        named = re.search(rf"(?<![\w-]){crash.task.component}(?![\w-])", fatal.complaint)
        if named and not crash.complaint:
            return crash
    return fatal


def failure(crash: Crash, reason: str) -> RunFailed:
    words = "\n".join(crash.words.splitlines()[-30:])
    output = f"Its last output, from {crash.log}:\n{words}" if words else "It wrote nothing."
    text = " ".join(filter(None, (f"{crash}.", reason, crash.remedy, output)))
    return RunFailed(text, crash.task.component, crash.task.rank)
