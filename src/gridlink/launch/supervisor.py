"""Runs a run from start to end: its brokers, its components, and the restarts of both."""

import logging
import signal
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from queue import Empty
from threading import current_thread, main_thread

from gridlink.cluster.rewinding import time_text
from gridlink.errors import ConfigError, GridlinkError, RunStopped, Timeout
from gridlink.launch import locks, staying
from gridlink.launch.crash_report import Crash, RunFailed, failure, root_cause
from gridlink.launch.launcher import Launcher
from gridlink.launch.restart_policy import RestartPolicy
from gridlink.launch.tasks import Task, TaskProcess, end
from gridlink.wire.records import RESTARTING, REWOUND

log = logging.getLogger(__name__)

OUT_OF_TIME = 75
"""The exit status of a run that stopped for the next job: EX_TEMPFAIL."""
RESTARTS = 5
TICK = 0.1
CAUSE_PATIENCE = 3.0
"""Seconds to wait, after an error about a peer, for that peer's own exit."""


def run(
    launcher: Launcher,
    *,
    cwd: Path | None = None,
    restarts: int = RESTARTS,
    echo: Callable[[str], None] | None = None,
) -> int:
    """Give 0 if all components finished, `OUT_OF_TIME`, or 128 + the signal that stopped them.

    Raises `RunFailed` with the root cause. In every case no process is left. `echo` is given each
    line that a component writes, which is in the folder's logs too.
    """
    if not any(spec.command for spec in launcher.run.components.values()):
        raise ConfigError(
            "No component has a command. Add them to the run file, "
            "or use `gridlink up` and start the models yourself."
        )
    for name, spec in launcher.run.components.items():
        if not spec.command:
            log.warning(
                "%s has no command: start it with GRIDLINK_RUN=%s", name, launcher.folder.path
            )
    supervisor = _Supervisor(launcher, cwd, restarts, echo)
    launcher.folder.hold()
    with (
        locks.sole_supervisor(launcher.folder),
        on_stop_signals(supervisor.hear),
        ExitStack() as last,
    ):
        if current_thread() is main_thread():
            before = signal.signal(signal.SIGCHLD, lambda *_: launcher.news.put(None))
            last.callback(signal.signal, signal.SIGCHLD, before)
        return supervisor.run()


@contextmanager
def on_stop_signals(handler: Callable[[int], None]) -> Iterator[None]:
    with ExitStack() as restore:
        if current_thread() is main_thread():
            for number in (signal.SIGTERM, signal.SIGINT, signal.SIGHUP):
                if number == signal.SIGTERM or signal.getsignal(number) != signal.SIG_IGN:  # nohup
                    before = signal.signal(number, lambda heard, _: handler(heard))
                    restore.callback(signal.signal, number, before)
        yield


class _Supervisor:
    def __init__(
        self,
        launcher: Launcher,
        cwd: Path | None,
        restarts: int,
        echo: Callable[[str], None] | None,
    ) -> None:
        self._launcher, self._cwd, self._restarts, self._echo = launcher, cwd, restarts, echo
        self._tasks = launcher.tasks()
        self._lives: dict[Task, TaskProcess] = {}
        self._crashes: list[Crash] = []
        self._tries = RestartPolicy(launcher.folder, restarts)
        self._unannounced: set[Task] = set()
        self._signal = 0
        self._starting = True

    def hear(self, number: int) -> None:
        self._signal = self._signal or number
        self._launcher.news.put(None)
        if self._starting:  # a start can wait for long, and cleans up after itself
            self._starting = False
            raise KeyboardInterrupt

    def run(self) -> int:
        try:
            self._launcher.start()
            self._starting = False
        except KeyboardInterrupt:
            return 128 + self._signal
        failed, kept = True, {}
        try:
            status = self._supervise()
            failed = False
            return status
        except Exception as error:
            if reason := self._launcher.folder.displacement():
                failed, self._echo = False, None  # The logs' names may be another run's by now.
                raise RunStopped(f"The run was stopped, since {reason}.") from None
            if isinstance(error, RunStopped):
                failed = False  # A request to stop it again could reach the next job.
                self._launcher.await_stop()
            elif isinstance(error, RunFailed) and (kept := self._take_staying()):
                log.error("%s", error)
            raise
        finally:
            try:
                self._end(list(self._lives))
                staying.await_last_reads(self._launcher.folder, [task.component for task in kept])
            finally:
                with ExitStack() as last:
                    last.callback(self._outwait, kept)
                    with suppress(
                        *(GridlinkError, OSError) if self._launcher.folder.removed else ()
                    ):
                        self._launcher.stop(failed)

    def _take_staying(self) -> dict[Task, TaskProcess]:
        folder = self._launcher.folder
        tasks = [task for task in self._lives if staying.marker(folder, task.component).exists()]
        return {task: self._lives.pop(task) for task in tasks}

    def _outwait(self, kept: dict[Task, TaskProcess]) -> None:
        self._lives = kept
        for task in kept:
            log.warning("The run has failed, and %s stays. Press Ctrl-C to end it.", task.component)
        while self._lives and not (self._signal or self._launcher.why_leave()):
            time.sleep(TICK)
            self._collect()
        self._end(list(self._lives))

    def _supervise(self) -> int:
        self._start(self._tasks)
        while self._lives or not self._launcher.is_over():
            self._sleep()
            if reason := self._launcher.folder.displacement():
                raise RunStopped(reason)
            crashes = self._collect()
            if self._signal:
                log.warning("Stopping on %s.", signal.Signals(self._signal).name)
                return 128 + self._signal
            if reason := self._launcher.why_leave():
                log.warning("Stopping %s. The next job can resume.", reason)
                return OUT_OF_TIME
            self._recover(crashes)
            self._launcher.watch()
            self._announce()
        if reason := self._launcher.folder.displacement():
            raise RunStopped(reason)
        return 0

    def _sleep(self) -> None:
        """Ranks that end together are seen together, so that the cause is among them."""
        news = self._launcher.news
        with suppress(Empty):
            if self._launcher.rest > TICK:
                news.get(timeout=self._launcher.rest - TICK)
        time.sleep(TICK)
        while not news.empty():
            news.get()

    def _start(self, tasks: list[Task]) -> None:
        for component in {task.component for task in tasks}:
            staying.marker(self._launcher.folder, component).unlink(missing_ok=True)
        for task in tasks:
            spec = self._launcher.run.components[task.component]
            cwd = Path(spec.cwd) if spec.cwd else self._cwd
            self._lives[task] = TaskProcess(task, self._launcher.folder, cwd, spec.env or {})

    def _end(self, tasks: list[Task]) -> None:
        lives = [self._lives.pop(task) for task in tasks if task in self._lives]
        end(lives)
        for life in lives:
            self._show(life)

    def _collect(self) -> list[Crash]:
        crashes = []
        for task, life in list(self._lives.items()):
            if (status := life.status()) is not None:
                self._lives.pop(task).kill()
            if status:
                crashes.append(Crash(task, status, life.last_words(), life.log))
            self._show(life)
        self._crashes += crashes
        return crashes

    def _show(self, life: TaskProcess) -> None:
        if self._echo:
            for line in life.new_lines():
                self._echo(f"[{life.task}] {line}")

    def _recover(self, crashes: list[Crash]) -> None:
        if self._follow_rewind(crashes):
            return
        restarting: dict[Task, None] = {}
        for crash in sorted(crashes, key=lambda crash: bool(crash.complaint)):
            if crash.task in restarting:
                continue
            if self._launcher.folder.stopped_file.exists() or crash.complaint.startswith(
                "RunStopped"
            ):
                raise self._stopped(crash)
            if RESTARTING.text in crash.complaint:  # Another machine has called for it.
                restarting |= dict.fromkeys(self._restart_group(crash.task))
                continue
            if not self._tries.counts[crash.task]:
                self._launcher.check_first_start(crash)
            group = self._restart_group(crash.task)
            if reason := self._tries.why_not(crash, group):
                raise self._find_cause(crash, reason)
            restarting |= dict.fromkeys(group)
            what = "it" if len(group) == 1 else f"all of {crash.task.component}"
            tries = self._tries.counts[crash.task]
            log.warning("%s. Restarting %s (%d of %d).", crash, what, tries, self._restarts)
        for component in {task.component for task in restarting}:
            self._launcher.announce_restart(component)
        for component in self._launcher.restarted_elsewhere():
            log.warning("Restarting %s, whose ranks on another machine start again.", component)
            restarting |= {task: None for task in self._tasks if task.component == component}
        self._end(list(restarting))
        self._start(list(restarting))
        self._unannounced.update(restarting)

    def _follow_rewind(self, crashes: list[Crash]) -> bool:
        """If the run goes back, all its tasks start again, even those that had finished."""
        specs = self._launcher.run.components
        replays = (crash.task.component for crash in crashes if crash.error == "ReplayMismatch")
        inexact = next((name for name in replays if specs[name].replay == "rewind"), "")
        elsewhere = self._launcher.was_rewound() or any(REWOUND in c.complaint for c in crashes)
        if not (inexact or elsewhere):
            return False
        cut = self._launcher.rewind(needed=not elsewhere)
        why = "The run was rewound" if elsewhere else f"{inexact} did not restart exactly. Rewound"
        self._end(list(self._lives))
        log.warning("%s to %s. Every component starts again.", why, time_text(cut))
        self._start(self._tasks)
        return True

    def _announce(self) -> None:
        """The coordinator may have died with the ranks, so it is told until it has heard."""
        if self._unannounced:
            with suppress(Timeout, RunStopped):
                self._launcher.announce_relaunch(self._unannounced)
                self._unannounced.clear()

    def _stopped(self, crash: Crash) -> RunStopped:
        """Seeds end a run whose ranks have all closed, even if one then crashes."""
        own = [each for each in self._crashes if not each.complaint]
        earlier = f" The last crash here: {own[-1]}." if own else ""
        return RunStopped(
            f"The run was stopped from outside, before {crash.task} finished.{earlier}"
        )

    def _restart_group(self, task: Task) -> list[Task]:
        spec = self._launcher.run.components[task.component]
        if spec.checkpoint_every:
            return [other for other in self._tasks if other.component == task.component]
        return [] if spec.outputs else [task]

    def _find_cause(self, fatal: Crash, reason: str) -> Exception:
        deadline = time.monotonic() + CAUSE_PATIENCE
        while (cause := root_cause(fatal, self._crashes)).complaint:
            if not self._lives or time.monotonic() > deadline:
                return failure(cause, f"It was waiting for another: {cause.complaint}\n")
            time.sleep(TICK)
            self._collect()
        if cause is fatal:
            return failure(cause, reason)
        if not self._restart_group(cause.task):
            return failure(cause, self._tries.why_not(cause, []))
        tries = self._tries.counts[cause.task]
        return failure(cause, f"It had been restarted {tries} time{'' if tries == 1 else 's'}.")
