"""Where a supervised run's brokers and ranks go."""

import logging
import os
import secrets
import signal
import time
from abc import ABC, abstractmethod
from collections.abc import Callable, Collection, Iterable
from contextlib import suppress
from functools import cached_property
from queue import SimpleQueue

import psutil

from gridlink.client import admin
from gridlink.client.net.discovery import STARTED_TWICE
from gridlink.config.spec import RunSpec
from gridlink.errors import ConfigError
from gridlink.folder import folder_name, locks
from gridlink.launch import local
from gridlink.launch.commands import chooses_cores
from gridlink.launch.crash_report import Crash, RunFailed, failure
from gridlink.launch.strays import is_alive, send
from gridlink.launch.tasks import UNBOUND, Task, TaskProcess, tasks_of
from gridlink.util.logs import tail
from gridlink.wire import messages as m
from gridlink.wire.folder import BrokerInfo, RunFolder
from gridlink.wire.job import Machine, Orders, TaskKey, TaskRecord

log = logging.getLogger(__name__)

MAX_DEATHS_A_MINUTE = 10
Headless = Callable[[Callable[[], bool]], float]
"""As `Loop.seconds_headless`."""


class Launcher(ABC):
    rest = 0.1
    """The longest that its supervisor sleeps."""
    stagger = 0.0
    """Seconds from one task's start to the next."""
    starts_all = True
    """Whether it has all of the run's tasks, and not one machine's share."""
    needs_commands = True
    """Without any, `gridlink up` would do as well."""
    share = command = ""
    has_broker = True
    """These three are as in `JobTerms`."""
    machine = "this machine"
    heir = False
    """Whether it takes over from a launcher that was lost, in the middle of a job."""

    def __init__(self, run: RunSpec, folder: RunFolder) -> None:
        folder_name.require_archivable(folder.path, run)
        self.run = run
        self.folder = folder
        self.reached: int | None = None
        """As in `Orders`, once a coordinator has told."""
        self.must_close: list[str] = []
        """As in `JobTerms`: the OASIS models. The end of an input is a crash to them."""
        self.their_end = 0
        """Their $RUNTIME."""
        self.on_finish: Callable[[], None] = lambda: None
        """Once all components have finished, though a viewer may stay."""
        folder.outwait_outages()
        self.news: SimpleQueue[None] = SimpleQueue()
        """Any thread or signal handler may wake the supervisor by this."""
        self.id = 1 + secrets.randbits(62)
        self.heard_restarts: dict[str, int] = {}
        """As `Report.restarts`."""

    def tasks(self) -> list[Task]:
        components = self.run.components.items()
        tasks = [task for name, spec in components if spec.command for task in tasks_of(name, spec)]
        for task in tasks if len(tasks) > 1 else ():
            spec = self.run.components[task.component]
            if task.rank is None and not chooses_cores(spec.command):
                unset = UNBOUND.keys() - {*os.environ, *(spec.env or ())}
                task.variables = {**task.variables, **{name: UNBOUND[name] for name in unset}}
        return tasks

    def machines(self) -> list[Machine]:
        return [Machine(self.machine)]

    def absent_lives(self) -> tuple[list[int], list[int]]:
        """As `Report.ended_lives` and `Report.unlocked_lives`."""
        return [], []

    def time_left(self) -> float | None:
        """As in `Report`."""
        return None

    def homes(self, task: Task) -> list[str]:
        """The machine on which each of its ranks first starts."""
        return [self.machine] * len(self.ranks([task])[task.component])

    def task_for(self, order: TaskRecord) -> Task:
        """The task that starts these ranks on the order's machines."""
        return self._by_key[order.key]

    @cached_property
    def _by_key(self) -> dict[TaskKey, Task]:
        return {task.key: task for task in self.tasks()}

    def obey(self, orders: Orders) -> None:  # noqa: B027
        """Do what the orders ask besides starting and ending tasks."""

    def await_folder(self) -> None:  # noqa: B027
        """Wait for any locks that an earlier job's dead machines have left."""

    @abstractmethod
    def start(self) -> None:
        """Start the brokers, and return when ranks can join. Leaves none if it raises."""

    @abstractmethod
    def watch(self) -> None:
        """Restart the brokers that crashed. It is called after each rest."""

    def check_start(self, crash: Crash, is_first: bool) -> None:
        """Raise if the task never began, for a reason that a restart would not cure.

        A hidden launcher may crash by itself before any rank can tell, so any start may show it.
        """
        if STARTED_TWICE in crash.words:
            raise failure(
                crash, "Its command starts its own ranks, and needs `starts_ranks = true`."
            )

    def check_past(self, timeout: float) -> None:  # noqa: B027
        """Raise if the run's past bars this job. It comes before the first task starts."""

    def announce_parting(self, tasks: Collection[Task], timeout: float) -> None:
        """These are about to be ended for good, so the closes of their present lives are void."""
        whole = [task.component for task in tasks if task.rank is None]
        word = m.Relaunch(1, self.ranks(tasks), self.id, 1, [], {}, whole)
        admin.tell(self.folder, word, timeout, self._via)

    def rewind(self) -> int:
        """Go back to the latest cut, unless another launcher just has. Gives the cut."""
        return admin.rewind(self.folder, None, by_itself=True)[0]

    def losses(self, timeout: float) -> m.Losses:
        return admin.losses(self.folder, timeout, self._via)

    def ranks(self, tasks: Iterable[Task]) -> dict[str, list[int]]:
        ranks: dict[str, list[int]] = {}
        for task in tasks:
            every = range(self.run.components[task.component].ranks)
            ranks.setdefault(task.component, []).extend(every if task.rank is None else [task.rank])
        return ranks

    @property
    def _via(self) -> BrokerInfo | None:
        """The broker that its words must go through, if any."""
        return None

    def open_at_stop(self, tasks: Iterable[Task]) -> list[Task] | None:
        """Those with a rank that had not closed by then, if that is known."""
        with suppress(ConfigError):
            ranks = admin.last_status(self.folder).ranks
            closed = {(rank.component, rank.rank) for rank in ranks if rank.state == "closed"}
            return [
                task
                for task in tasks
                if any(
                    (task.component, r) not in closed for r in self.ranks([task])[task.component]
                )
            ]
        return None

    def look_for_losses(self) -> None:  # noqa: B027
        """Find out whether a task that has just ended did so with its node."""

    def is_in_doubt(self, task: Task) -> bool:
        """Whether one of its machines may be going down, which would explain any exit."""
        return False

    def report_rest(self, is_done: bool) -> float:
        """The seconds between two reports, while all is well."""
        return 1.0

    def mind_coordinator(self, headless: Headless) -> None:  # noqa: B027
        """Raise if the job cannot wait any longer for a coordinator."""

    def ask_to_end(self, lives: Collection[TaskProcess]) -> list[Task]:
        """Send SIGTERM to the ranks that a signal to their task would not reach. Gives those."""
        return []

    def kill_remains(self, tasks: Collection[Task]) -> None:  # noqa: B027
        """Their processes here are gone. Kill those on other machines, and wait for that."""

    def unlaunched_rank(self, life: TaskProcess) -> int | None:
        """One that was never started, though the task's command runs on."""
        return None

    def first_failure(self, crash: Crash, output: str) -> Crash:
        """As the first rank to fail has ended, if the task's own status is that of another."""
        return crash

    def models_past_cut(self, timeout: float) -> set[str]:
        """Those whose ranks here could join only after a rewind."""
        return admin.models_past_cut(self.folder, None, timeout)

    def why_leave(self, failing: bool = False) -> str:
        """Why the rest of the run must be left to the next job, if it must.

        If the run is `failing`, a node that is missing gets no more time to return.
        """
        return ""

    def is_over(self) -> bool:
        """Whether the brokers can stop, now that all the tasks here have finished.

        Raises if the run has ended before its other tasks did.
        """
        return True

    def has_finished(self) -> bool:
        """Whether another launcher has stopped the run because all its ranks had finished."""
        return False

    def await_stop(self) -> None:  # noqa: B027
        """Someone else is stopping the run, and the brokers here must see that through."""

    @abstractmethod
    def stop(self, failed: bool) -> None: ...


class LocalLauncher(Launcher):
    def __init__(
        self,
        run: RunSpec,
        folder: RunFolder,
        brokers: int | None = None,
        simulate_machines: bool = False,
        redecompose: bool = False,
        remask: bool = False,
    ) -> None:
        super().__init__(run, folder)
        self._options = brokers, simulate_machines, redecompose, remask
        self._deaths: list[RestartLimiter] = []
        self._brokers: dict[str, psutil.Process] = {}

    def start(self) -> None:
        local.up(self.run, self.folder, *self._options)
        admin.forget_status(self.folder)
        self._deaths = [RestartLimiter(self.folder, name) for name in self.folder.manifest().local]
        self._brokers = locks.processes(self.folder)

    def watch(self) -> None:
        """A living broker's lock is gone for a moment while the folder is being removed."""
        crashed = [
            deaths
            for deaths in self._deaths
            if locks.crashed(self.folder, deaths.broker)
            and not (deaths.broker in self._brokers and is_alive(self._brokers[deaths.broker]))
        ]
        if crashed and not self.folder.stopped_file.exists():
            for deaths in crashed:
                self._count(deaths)
            local.revive(self.folder, [deaths.broker for deaths in self._deaths])
            self._brokers |= locks.processes(self.folder)

    def _count(self, deaths: "RestartLimiter") -> None:
        """A broker that cannot live is one more lost machine, while two others are left."""
        try:
            deaths.add()
        except RunFailed as error:
            self._deaths.remove(deaths)
            seeds = self.folder.manifest().local[:3]
            if len(self._deaths) < 2 or not any(each.broker in seeds for each in self._deaths):
                raise
            log.warning("%s\nThe run goes on without it.", error)

    def stop(self, failed: bool) -> None:
        try:
            local.down_own_job(self.folder)
        finally:
            if self.folder.removed:  # They have nowhere to write, and no lock to be found by.
                left = list(filter(is_alive, self._brokers.values()))
                send(left, signal.SIGKILL)
                psutil.wait_procs(left, local.STOP_TIMEOUT)


class RestartLimiter:
    """Counts one broker's crashes, to give up on one that cannot live."""

    def __init__(self, folder: RunFolder, broker: str) -> None:
        self.broker = broker
        self._log = folder.log_file(broker)
        self._times: list[float] = []

    def add(self) -> None:
        now = time.monotonic()
        self._times = [*(then for then in self._times if now - then < 60), now]
        if len(self._times) > MAX_DEATHS_A_MINUTE:
            raise RunFailed(
                f"Broker {self.broker} died {len(self._times)} times in a minute. "
                f"From {self._log}:\n{tail(self._log)}"
            )
        log.warning("Broker %s died. Restarting it.", self.broker)
