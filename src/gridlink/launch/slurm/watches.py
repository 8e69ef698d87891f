"""What the launcher itself learns of a job's nodes, from Slurm and from the run's folder.

It only reports. `cluster/policy/machines.py` decides what follows. Slurm's controller may take long
to answer, so it is asked from a thread of its own.
"""

import logging
import threading
import time
from collections.abc import Collection
from contextlib import suppress

from gridlink.errors import GridlinkError
from gridlink.folder import locks
from gridlink.launch.broker_config import is_silent
from gridlink.launch.slurm.job import Job
from gridlink.launch.slurm.node_notes import NodeNotes
from gridlink.wire.folder import BrokerInfo, RunFolder
from gridlink.wire.job import Memory

log = logging.getLogger(__name__)

ASK_EVERY = 30.0
"""Seconds between questions while all is well. A job's time limit can be moved."""
_TROUBLED_REST = 5.0
"""The same while a broker holds up a shard, or the controller has failed to answer."""
_USUAL_ANSWER = 1.0
_LOCK_REST = 1.0


class SlurmWatch:
    """Asks Slurm which nodes the job has left, and for how long."""

    def __init__(self, job: Job) -> None:
        self._job = job
        self.removed: set[str] = set()
        """The nodes that Slurm has taken from the job."""
        self.missing: Collection[str] = ()
        """Those that the coordinator does not hear."""
        self.is_urgent = False
        self.end = 0.0
        """When the job's time is up."""
        self.ask()
        self._lock = threading.Condition()
        self._wanted = self._answered = 0
        """Each call of `doubt` counts, and is answered by a question that began after it."""
        self._doubted_at = 0.0
        self._remains: set[str] = set()
        self._needs_trial = self._is_hurried = False
        self._is_stopping = False

    def start(self) -> None:
        threading.Thread(target=self._keep_asking, name="slurm", daemon=True).start()

    def stop(self) -> None:
        with self._lock:
            self._is_stopping = True
            self._lock.notify_all()

    def ask(self) -> None:
        asked_at = time.monotonic()
        seconds, nodes = self._job.what_is_left()
        self.end, self.removed = asked_at + seconds, set(self._job.nodes) - set(nodes)

    def hurry(self) -> None:
        with self._lock:
            self._is_hurried = True
            self._lock.notify_all()

    def doubt(self, remains: Collection[str] = (), needs_trial: bool = False) -> None:
        """Have every node in doubt until the controller has answered. That is usually at once.

        It must also have killed the steps of the components that are `remains`. With
        `needs_trial`, it must have started a step.
        """
        with self._lock:
            self._doubted_at = self._doubted_at if self.doubted_for else time.monotonic()
            self._wanted += 1
            self._remains.update(remains)
            self._needs_trial |= needs_trial
            self._lock.notify_all()
            self._lock.wait_for(lambda: self._is_stopping or not self.doubted_for, _USUAL_ANSWER)

    @property
    def doubted_for(self) -> float:
        """The seconds since an unanswered call of `doubt`, or 0."""
        return time.monotonic() - self._doubted_at if self._answered < self._wanted else 0.0

    def _keep_asking(self) -> None:
        has_warned, tried = False, 0
        while True:
            with self._lock:
                rest = _TROUBLED_REST if self.is_urgent or self.doubted_for else ASK_EVERY
                if not (self._is_stopping or self._is_hurried or tried < self._wanted):
                    self._lock.wait(min(rest, ASK_EVERY))
                if self._is_stopping:
                    return
                tried, remains, needs_trial = self._wanted, [*self._remains], self._needs_trial
                self._is_hurried = False
            try:
                self._settle(remains, needs_trial)
            except (GridlinkError, OSError) as error:
                if self.doubted_for and not has_warned:
                    log.warning("%s Nothing starts until it does.", error)
                    has_warned = True
                continue
            with self._lock:
                self._answered, has_warned = tried, False
                if tried == self._wanted:
                    self._remains, self._needs_trial = set(), False
                self._lock.notify_all()

    def _settle(self, remains: list[str], needs_trial: bool) -> None:
        self.ask()
        for component in remains:
            self._job.signal_steps(component, "KILL", last=True)
        if needs_trial:
            lost = {*self.removed, *self.missing}
            self._job.require_steps([node for node in self._job.nodes if node not in lost])


class FolderWatch:
    """Reads what absent brokers and their nodes have left in the folder, and answers witnesses."""

    def __init__(self, job: Job, folder: RunFolder) -> None:
        self._job, self._folder, self._notes = job, folder, NodeNotes(folder)
        self.ended: list[int] = []
        self.unlocked: list[int] = []
        self.memory: dict[str, Memory] = {}
        self.seed_silence = 0.0
        """It is counted in knocks, since the job may have been suspended."""
        self._lost: set[str] = set()
        self._absent: Collection[BrokerInfo] = ()
        self._looked_at = 0.0
        self._stopping = threading.Event()

    def start(self) -> None:
        threading.Thread(target=self._answer, name="first node", daemon=True).start()

    def stop(self) -> None:
        self._stopping.set()

    def look_at_locks(self, absent: Collection[BrokerInfo]) -> None:
        if absent != self._absent or time.monotonic() > self._looked_at + _LOCK_REST:
            folder, self._absent, self._looked_at = self._folder, absent, time.monotonic()
            with suppress(GridlinkError, OSError):
                free = [card for card in absent if locks.holder(folder, card.name) is None]
                ended = [card.life for card in free if locks.has_left(folder, card.name)]
                self.unlocked, self.ended = [card.life for card in free], ended

    def look_at_memory(self, lost: set[str]) -> None:
        """Every node's note is read again whenever one more node is `lost`."""
        for place, node in enumerate(self._job.nodes) if lost - self._lost else ():
            if noted := self._notes.memory(place):
                self.memory[node] = Memory(
                    noted.used, int(min(noted.limit, self._job.memory(node)))
                )
        self._lost = lost

    def _answer(self) -> None:
        seed = self._folder.manifest().outer_seed
        while not self._stopping.wait(0 if self.seed_silence else 1):
            with suppress(OSError):
                self._notes.answer()
            self.seed_silence = self.seed_silence + 1 if is_silent(seed, 1) else 0
