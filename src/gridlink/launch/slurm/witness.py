"""Requeues a job that has lost its first node. Under --no-kill, Slurm would let it idle on.

That node runs the script and every srun. Its shutdown sends them SIGTERM, which an srun answers by
killing its step. So the witnesses are a step that has no srun, and that lasts until the job ends.
"""

import logging
import os
import random
import signal
import socket
import subprocess
import sys
import threading
import time
from contextlib import suppress
from queue import Empty, SimpleQueue

from gridlink.errors import GridlinkError
from gridlink.folder import locks
from gridlink.launch.broker_config import is_silent, split_address
from gridlink.launch.slurm.job import Job
from gridlink.launch.slurm.node_notes import NodeNotes
from gridlink.launch.supervisor import on_stop_signals
from gridlink.util import slurmctld
from gridlink.util.logs import open_log
from gridlink.wire.folder import RunFolder

log = logging.getLogger(__name__)

_STEP_NAME = "gridlink.witness"
_READY = "watching the first node"
_KNOCK_SECONDS = 2.0
_START_SECONDS = 60.0
_ASK_EVERY = 60.0
_CHANCE_MISSES = 2
"""Knocks in a row that a busy or restarting slurmd may miss."""
_RESTED = tuple("~%^")
"""sinfo's marks for a node that Slurm itself powers down, or reboots."""
_SHUTDOWN = 180.0
"""Seconds from a node's SIGTERM until its power is off."""
_VIGIL = 20.0
"""Once the job ends. By default, Slurm's SIGKILL comes after 30 s."""


def start(job: Job, folder: RunFolder) -> None:
    """On up to three nodes of one group. Their srun is killed once they watch."""
    try:
        if len(job.nodes) < 2 or not job.standing().is_batch:
            return
        job.signal_steps(_STEP_NAME, "KILL")  # those of the script's last run
    except slurmctld.ControllerAway:
        raise
    except GridlinkError:
        pass
    others = [node for node in job.nodes_of(job.group_of[job.nodes[-1]]) if node != job.nodes[0]]
    nodes, said = list(dict.fromkeys([others[0], others[len(others) // 2], others[-1]])), ""

    def kill_srun() -> None:
        """With its child, which is there to end the step after such a death."""
        with suppress(ProcessLookupError):
            os.killpg(srun.pid, signal.SIGKILL)

    with subprocess.Popen(
        job.service(nodes, len(nodes), __name__, str(folder.path), name=_STEP_NAME),
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        start_new_session=True,
    ) as srun:
        assert srun.stdout
        (limit := threading.Timer(_START_SECONDS, kill_srun)).start()
        try:
            while said.count(_READY) < len(nodes) and (line := srun.stdout.readline()):
                said += line
        finally:
            limit.cancel()
            kill_srun()
    if _READY not in said:
        slurmctld.require_step(said)
        log.warning("A shutdown of %s may not requeue the job. %s", job.nodes[0], said.strip())


class FirstNode:
    """As another node sees it."""

    def __init__(self, folder: RunFolder) -> None:
        self._job, self._folder, self._manifest = Job(), folder, folder.manifest()

    def mind(self) -> None:
        """For each broker's task, since the witnesses may be lost too.

        However many they are, they together knock, or ask Slurm, about once a second.
        """
        while True:
            time.sleep(random.uniform(0, 2 * len(self._job.nodes)))
            with suppress(GridlinkError, OSError):
                is_lost = not _accepts(self._manifest.seeds[0]) and self._is_gone()
                if is_lost and not self._folder.stopped_file.exists():
                    self._requeue()

    def watch(self) -> None:
        """Long after the run, when the script does other work, only Slurm's word counts."""
        supervised = asked = time.monotonic()
        can_see_script = False
        with suppress(GridlinkError, OSError):
            can_see_script = self._job.shows_script()
        while True:
            time.sleep(_KNOCK_SECONDS)
            with suppress(GridlinkError, OSError):
                if (now := time.monotonic()) - asked > _ASK_EVERY:
                    asked = now
                    if self._is_removed():
                        self._requeue()
                if locks.supervised(self._folder):
                    supervised = now
                if now - supervised < _SHUTDOWN and (
                    (self._is_off() and self._is_gone()) or (can_see_script and self._is_back())
                ):
                    self._requeue()

    def see_off(self) -> bool:
        """After a signal. False if the job runs on."""
        with suppress(GridlinkError, OSError):
            if (standing := self._job.standing()).is_running:
                return False
            is_cut_short = standing.was_signalled or not self._folder.stopped_file.exists()
            if standing.has_failed and is_cut_short:
                self._keep_vigil()
        return True

    def _keep_vigil(self) -> None:
        """A first node that is set down, or shuts down, ends the job by killing its script.

        So does `scancel --signal`, but then slurmd is there to give the node back. After that, a
        requeue would make Slurm count the node twice if it is set down, and not free another.
        """
        deadline, misses = time.monotonic() + _VIGIL, 0
        while time.monotonic() < deadline:
            with suppress(GridlinkError):
                state, slurmd = self._job.first_node()
                is_down = state.startswith("down")
                misses = 0 if is_down or _accepts(slurmd) else misses + 1
                if not (is_down or self._job.holds_first_node()) or state.endswith(_RESTED):
                    return
                if is_down or misses > _CHANCE_MISSES:
                    return self._requeue()
            time.sleep(_KNOCK_SECONDS)

    def _is_removed(self) -> bool:
        return self._job.nodes[0] not in self._job.what_is_left()[1]

    def _is_off(self) -> bool:
        """With no supervisor to answer for it, a short silence must not be enough."""
        return all(is_silent(self._manifest.outer_seed, _KNOCK_SECONDS) for _ in self._knocks())

    def _is_back(self) -> bool:
        """From a reboot so early in the job that Slurm has not missed the script.

        A script that outlives its `gridlink run` is still listed, and one that has ended ends the
        job.
        """
        for _ in self._knocks():
            if locks.supervised(self._folder) or self._folder.stopped_file.exists():
                return False
            if not _accepts(self._job.first_node()[1]) or self._job.shows_script():
                return False
            time.sleep(_KNOCK_SECONDS)
        return self._job.standing().is_running

    def _is_gone(self) -> bool:
        """It may be this node that is cut off, so the supervisor is asked by way of the folder."""
        question = NodeNotes(self._folder).question(f"{socket.gethostname()}.{os.getpid()}")
        question.touch()
        for _ in self._knocks():
            if self._is_removed():
                return True
            if not (is_silent(self._manifest.seeds[0], _KNOCK_SECONDS) and question.exists()):
                return False
            if not locks.supervised(self._folder):
                break
        return True

    def _knocks(self) -> range:
        return range(max(2, round(self._manifest.run.lost / _KNOCK_SECONDS)))

    def _requeue(self) -> None:
        with suppress(OSError), open(open_log(self._folder.log_file("srun.brokers")), "a") as log:
            print(f"{self._job.nodes[0]} is lost, with the job's script.", file=log)
        self._job.requeue()


def _accepts(address: str) -> bool:
    try:
        socket.create_connection(split_address(address), _KNOCK_SECONDS).close()
    except OSError:
        return False
    return True


def _main(folder: RunFolder) -> None:
    first_node, signals = FirstNode(folder), SimpleQueue[int]()
    threading.Thread(target=first_node.watch, daemon=True).start()
    with on_stop_signals(signals.put):
        print(_READY, flush=True)
        while True:
            with suppress(Empty):  # Another thread may be the one that the signal wakes.
                if signals.get(timeout=1) and first_node.see_off():
                    return


if __name__ == "__main__":
    _main(RunFolder(sys.argv[1]))
