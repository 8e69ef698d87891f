"""Proof that a broker has ended, which its silence never is."""

import os
import re
import socket
import subprocess
from collections.abc import Sequence

from gridlink.launch import locks
from gridlink.wire.folder import BrokerInfo, RunFolder, scheduler_job

_ENDED = re.compile(
    "BOOT_FAIL|CANCELLED|COMPLETED|DEADLINE|FAILED|NODE_FAIL|OUT_OF_MEMORY|PREEMPTED|TIMEOUT"
)
"""Not COMPLETING, in which some of a job's processes may still run."""
_SQUEUE_SECONDS = 30


def ended(folder: RunFolder, cards: Sequence[BrokerInfo]) -> list[BrokerInfo]:
    """Those that are known to be dead."""
    over = {job for job in {card.job for card in cards} if _job_has_ended(job)}
    return [card for card in cards if card.job in over or _lock_is_free(folder, card)]


def _lock_is_free(folder: RunFolder, card: BrokerInfo) -> bool:
    """Only on its own host. NFS frees a cut-off client's locks, and Lustre may not share them."""
    here = card.host == socket.gethostname() and card.data_dir == str(folder.data_dir(card.name))
    here &= card.pid != os.getpid()  # A process cannot see its own lock, and would lose it.
    posted = folder.card(card.name) == card  # or the same path is another folder to that broker
    return here and posted and locks.holder(folder, card.name) is None


def _job_has_ended(job: str) -> bool:
    """Slurm forgets a job some minutes after its end. Any other failure proves nothing."""
    cluster, _, number = job.rpartition("/")
    if not number.isdecimal() or job == scheduler_job():
        return False
    if cluster != os.environ.get("SLURM_CLUSTER_NAME", ""):
        return False
    filters = ("SQUEUE_", "SLURM_CLUSTERS")
    try:
        answer = subprocess.run(
            ["squeue", "--noheader", "--states=all", f"--jobs={number}", "--format=%T"],
            capture_output=True,
            text=True,
            check=False,
            timeout=_SQUEUE_SECONDS,
            env={name: value for name, value in os.environ.items() if not name.startswith(filters)},
        )
    except (OSError, subprocess.TimeoutExpired):
        return False
    if answer.returncode:
        return "Invalid job id" in answer.stderr
    states = answer.stdout.split()
    return bool(states) and all(map(_ENDED.fullmatch, states))
