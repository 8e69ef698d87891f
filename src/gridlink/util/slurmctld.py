"""Runs Slurm's commands, and tells a controller that is away from one that refuses.

A controller may restart, or be too busy to answer, while its jobs run on. Its silence therefore
proves nothing, and at worst leaves the run to the next job.
"""

import logging
import os
import re
import subprocess
import time
from collections.abc import Callable
from typing import TypeVar

from gridlink.errors import GridlinkError
from gridlink.util.machine_lost import MachineLost

log = logging.getLogger(__name__)

T = TypeVar("T")
PATIENCE = 900.0
"""Seconds to wait for the controller where no run file says how long."""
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
_REST = 2.0
_COMMAND_SECONDS = 120.0
"""Slurm's commands give up by themselves after `MessageTimeout`, which is 10 s by default."""
_FILTERS = ("SQUEUE_", "SINFO_", "SCANCEL_", "SLURM_CLUSTERS")
"""A user's profile may set these, and they could hide this very job."""
_ENDED = re.compile(
    "BOOT_FAIL|CANCELLED|COMPLETED|DEADLINE|FAILED|NODE_FAIL|OUT_OF_MEMORY|PREEMPTED|TIMEOUT"
)
"""Not COMPLETING, in which some of a job's processes may still run."""


class ControllerAway(MachineLost):
    """Slurm's controller has not answered."""


def outwait(action: Callable[[], T], seconds: float = PATIENCE) -> T:
    """Repeat the action while the controller is away, for up to `seconds`."""
    deadline, has_warned = time.monotonic() + seconds, False
    while True:
        try:
            return action()
        except ControllerAway as error:
            if time.monotonic() > deadline:
                raise
            if not has_warned:
                log.warning("%s Waiting for up to %.0f s.", error, seconds)
            has_warned = True
        time.sleep(_REST)


def call(*command: str) -> subprocess.CompletedProcess[str]:
    env = {name: value for name, value in os.environ.items() if not name.startswith(_FILTERS)}
    try:
        return subprocess.run(
            command, capture_output=True, text=True, check=False, env=env, timeout=_COMMAND_SECONDS
        )
    except subprocess.TimeoutExpired:
        raise ControllerAway(f"Slurm's controller does not answer `{command[0]}`.") from None


def ask(*command: str, answers: bool = True) -> list[str]:
    """Give the words of the command's output. If it `answers`, there must be some."""
    answer = call(*command)
    if answer.returncode or (answers and not answer.stdout.split()):
        if away := re.search(CONTROLLER_AWAY, answer.stderr):
            raise ControllerAway(f"Slurm's controller does not answer `{command[0]}`: {away[0]}.")
        raise GridlinkError(
            f"`{' '.join(command)}` failed: {answer.stderr.strip()} "
            "Use --local to run on this machine without Slurm."
        )
    return answer.stdout.split()


def require_step(words: str) -> None:
    """Raise `ControllerAway` if these words of srun say that the controller gave it no step."""
    if said := NO_STEP.search(words):
        raise ControllerAway(f"Slurm's controller does not answer: {said[0]}.")


def job_states(number: str) -> list[str]:
    """Give the state of each part of a job. Slurm forgets a job some minutes after its end."""
    try:
        return ask("squeue", "--noheader", "--states=all", f"--jobs={number}", "--format=%T")
    except GridlinkError as error:
        if "Invalid job id" not in str(error):
            raise
        return ["COMPLETED"]


def has_ended(number: str) -> bool:
    """Whether no process of this job is left. Raises if Slurm does not say."""
    return all(map(_ENDED.fullmatch, job_states(number)))


def number_here(job: str) -> str:
    """Give the number of the job on a broker's card, if that job is one of this cluster's."""
    cluster, _, number = job.rpartition("/")
    is_here = number.isdecimal() and cluster == os.environ.get("SLURM_CLUSTER_NAME", "")
    return number if is_here else ""
