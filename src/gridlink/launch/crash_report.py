"""Tells the crash that ended a run from the errors that followed from it."""

import re
import signal
from dataclasses import dataclass
from pathlib import Path

from gridlink.errors import GridlinkError
from gridlink.launch.tasks import Task
from gridlink.util.slurmctld import NO_STEP
from gridlink.wire.horizons import ACCEPT_LOSSES
from gridlink.wire.job import Exit
from gridlink.wire.records import JOINED_OTHERWISE

_SECONDARY = re.compile(r"\b(?:PeerLost|PeerStalled|EndOfStream|RunStopped): .*")
_OWN = re.compile(
    rf"(?<!left on )\b(Deadlock|OutOfRange|ReplayMismatch|ConfigError(?=: .*{JOINED_OTHERWISE})): "
    r"(?:.*?\bt=(\d+)(?: \([-\d :]+\))?\))?"
)
"""Not as a waiting rank logs it of another. The time is that of the call."""
_REFUSED = re.compile(rf"\bDataLost: .* give (\S+) {ACCEPT_LOSSES}")
_NO_SLURMD = re.compile(
    r"srun: error: Application launch failed: .*(?:[Cc]onnect|timed out|Zero Bytes)"
)
_OF_SLURM = re.compile(r"^[ \d:]*(?:srun: .*|slurmstepd.*|Terminated)$", re.MULTILINE)
"""What it says as it ends the other ranks, in any order."""
_FROM_OUTSIDE = (signal.SIGHUP, signal.SIGINT, signal.SIGKILL, signal.SIGTERM)
_LONGEST_LINE, _MOST_ERRORS = 4000, 100
_DETACHED = (
    "A rank that starts again after its detach must end well too: have it test `link.detached` "
    "after its join, and skip its gets."
)
_JOINED_OTHERWISE = (
    "Its masks, cells or grids have changed. Start the job again with --remask for other masks, "
    "or with --redecompose for other cells."
)
_TRACEBACK = "Traceback (most recent call last):"
_CHAINED = re.compile(rf"(?:following exception|exception occurred):\s+{re.escape(_TRACEBACK)}")


class RunFailed(GridlinkError):
    """A component or broker crashed, and could not be restarted."""


@dataclass(frozen=True)
class Crash:
    task: Task
    status: int
    words: str
    """The end of its output."""
    log: Path
    verdict: str = ""
    """Why the coordinator takes it for a crash, if its status does not show one."""
    remedy: str = ""
    """What to change, if the way in which it ended was meant."""
    unlaunched_rank: int | None = None
    """One that srun has failed to start, for which the others were ended."""

    @property
    def complaint(self) -> str:
        """The error about another process that it died of, if it did."""
        found = _SECONDARY.findall(self.words)
        return str(found[-1]) if found else ""

    @property
    def was_not_launched(self) -> bool:
        """srun has not reached the controller, or a node's slurmd, so the model is not at fault."""
        if self.unlaunched_rank is not None:
            return True
        return bool(NO_STEP.search(self.words) or _NO_SLURMD.search(self.words))

    @property
    def killer(self) -> signal.Signals | None:
        # A shell or a launcher passes on its child's signal as 128 + the number.
        number = -self.status if self.status < 0 else self.status - 128
        return signal.Signals(number) if number in list(signal.Signals) else None

    @property
    def advice(self) -> str:
        """For a rank that has failed because it does not know that it had detached."""
        return _DETACHED if "StepReleased" in self.words and "detached" in self.words else ""

    @property
    def what(self) -> str:
        if self.verdict:
            return self.verdict
        if self.killer:
            return f"was killed by {self.killer.name}"
        return f"exited with status {self.status}"

    def __str__(self) -> str:
        return f"{self.task} {self.what}"


def unreached(words: str) -> set[str]:
    """The nodes on which srun says that it could not start a step."""
    return set(re.findall(r"Task launch for \S+ failed on node (\S+):", words))


def exit_of(crash: Crash, output: str, is_ok: bool = False) -> Exit:
    """What the policy needs to know of it."""
    last_line = _OF_SLURM.sub("", crash.words).strip().rpartition("\n")[2]
    errors = _own_errors(crash, output)[-_MOST_ERRORS:]
    return Exit(
        status=crash.status,
        is_ok=is_ok,
        what=crash.what,
        last_line=re.sub(r"\d+", "", last_line)[-_LONGEST_LINE:],
        complaint=crash.complaint[:_LONGEST_LINE],
        errors=errors,
        is_from_outside=crash.killer in _FROM_OUTSIDE,
        lacks_steps="DataLost: " in crash.words,
        refused=next(reversed(_REFUSED.findall(crash.words)), ""),
        is_unlaunched=crash.was_not_launched,
        unreached=sorted(unreached(crash.words)),
        advice=_JOINED_OTHERWISE if "ConfigError" in dict(errors) else crash.advice,
    )


def _own_errors(crash: Crash, output: str) -> list[tuple[str, int | None]]:
    """A launcher's status may be that of the ranks that it killed, whose tracebacks come last."""
    if crash.task.rank is not None:
        if crash.killer not in (None, signal.SIGABRT):
            return []
        output = _CHAINED.sub("", output).rpartition(_TRACEBACK)[2]
    found = _OWN.findall(_SECONDARY.sub("", output))
    return [(name, int(time) if time else None) for name, time in found]


def failure(crash: Crash, reason: str) -> RunFailed:
    words = "\n".join(crash.words.splitlines()[-30:])
    output = f"Its last output, from {crash.log}:\n{words}" if words else "It wrote nothing."
    text = " ".join(filter(None, (f"{crash}.", reason, crash.remedy, output)))
    return RunFailed(text, crash.task.component, crash.task.rank)
