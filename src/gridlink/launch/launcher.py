"""Where a supervised run's brokers and ranks go."""

import logging
import time
from abc import ABC, abstractmethod
from collections.abc import Iterable
from contextlib import suppress
from queue import SimpleQueue

import psutil

from gridlink.client import admin
from gridlink.client.net.discovery import STARTED_TWICE
from gridlink.config.spec import RunSpec
from gridlink.launch import local, locks
from gridlink.launch.crash_report import Crash, RunFailed, failure
from gridlink.launch.tasks import Task, tasks_of
from gridlink.util.logs import tail
from gridlink.wire.folder import RunFolder

log = logging.getLogger(__name__)

MAX_DEATHS_A_MINUTE = 10


class Launcher(ABC):
    rest = 0.1
    """The longest that its supervisor sleeps."""

    def __init__(self, run: RunSpec, folder: RunFolder) -> None:
        self.run = run
        self.folder = folder
        self.news: SimpleQueue[None] = SimpleQueue()
        """Any thread or signal handler may wake the supervisor by this."""

    def tasks(self) -> list[Task]:
        components = self.run.components.items()
        return [task for name, spec in components if spec.command for task in tasks_of(name, spec)]

    @abstractmethod
    def start(self) -> None:
        """Start the brokers, and return when ranks can join. Leaves none if it raises."""

    @abstractmethod
    def watch(self) -> None:
        """Restart the brokers that crashed. It is called after each rest."""

    def check_first_start(self, crash: Crash) -> None:
        """Raise if the task never began, for a reason that a restart would not cure."""
        if STARTED_TWICE in crash.words:
            raise failure(
                crash, "Its command starts its own ranks, and needs `starts_ranks = true`."
            )

    def announce_restart(self, component: str) -> None:  # noqa: B027
        """Tasks of the component are about to start again, which other launchers may need to
        know."""

    def announce_relaunch(self, tasks: Iterable[Task]) -> None:
        """These are starting again, however long that takes. Raises if no coordinator hears it."""
        ranks: dict[str, list[int]] = {}
        for task in tasks:
            every = range(self.run.components[task.component].ranks)
            ranks.setdefault(task.component, []).extend(every if task.rank is None else [task.rank])
        if ranks:
            admin.relaunch(self.folder, ranks)

    def restarted_elsewhere(self) -> list[str]:
        """The components whose tasks here must start again, since others have."""
        return []

    def rewind(self, needed: bool) -> int:
        """Go back to the latest cut if `needed`, unless another launcher just has. Gives the
        cut."""
        if needed:
            return admin.rewind(self.folder, None)[0]
        return admin.browse(self.folder, self.run.lost).run.rewinds[-1]

    def was_rewound(self) -> bool:
        """Whether another launcher has done so since the tasks here were started."""
        return False

    def why_leave(self) -> str:
        """Why the rest of the run must be left to the next job, if it must."""
        return ""

    def is_over(self) -> bool:
        """Whether the brokers can stop, now that all the tasks here have finished."""
        return True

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
    ) -> None:
        super().__init__(run, folder)
        self._options = brokers, simulate_machines, redecompose
        self._deaths: list[RestartLimiter] = []
        self._brokers: dict[str, psutil.Process] = {}

    def start(self) -> None:
        local.up(self.run, self.folder, *self._options)
        self._deaths = [RestartLimiter(self.folder, name) for name in self.folder.manifest().local]
        self._brokers = locks.processes(self.folder)

    def watch(self) -> None:
        """A living broker's lock is gone for a moment while the folder is being removed."""
        crashed = [
            deaths
            for deaths in self._deaths
            if locks.crashed(self.folder, deaths.broker)
            and not (
                deaths.broker in self._brokers and local.is_alive(self._brokers[deaths.broker])
            )
        ]
        if crashed and not self.folder.stopped_file.exists():
            for deaths in crashed:
                deaths.add()
            local.revive(self.folder)
            self._brokers |= locks.processes(self.folder)

    def stop(self, failed: bool) -> None:
        try:
            local.down(self.folder)
        finally:
            if self.folder.removed:  # They have nowhere to write, and no lock to be found by.
                for broker in self._brokers.values():
                    with suppress(psutil.NoSuchProcess):
                        broker.kill()
                psutil.wait_procs(list(self._brokers.values()), local.STOP_TIMEOUT)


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
