"""A supervised job, from its brokers' start to their stop. `follower.py` runs its tasks."""

import logging
import signal
import time
from abc import ABC, abstractmethod
from collections.abc import Callable
from contextlib import ExitStack, suppress
from functools import partial
from pathlib import Path
from queue import Empty
from typing import TypeVar

from gridlink.client import admin
from gridlink.client.joining.mask_gate import awaited_unknowns, has_noted_masks, know, set_gates
from gridlink.cluster.policy.exits import LEAST_PATIENCE
from gridlink.cluster.policy.failures import CAUSE_PATIENCE
from gridlink.cluster.rewinding import time_text
from gridlink.config.spec import own_program
from gridlink.config.times.periods import Interval
from gridlink.errors import ConfigError, GridlinkError, PeerLost, RunStopped, Timeout
from gridlink.folder import locks, stop_note
from gridlink.launch.crash_report import Crash
from gridlink.launch.launcher import Launcher
from gridlink.launch.supervision import notice, staying
from gridlink.launch.supervision.asking import ask
from gridlink.launch.supervision.hidden_exits import Fault
from gridlink.launch.supervision.last_reads import LastReads
from gridlink.launch.supervision.processes import TaskProcesses
from gridlink.launch.supervision.unlaunched import Unlaunched
from gridlink.launch.tasks import Task, TaskProcess
from gridlink.util.file_errors import outwaiting
from gridlink.util.machine_lost import MachineLost
from gridlink.wire import widening
from gridlink.wire.job import NEXT_JOB
from gridlink.wire.records import STOPPED

log = logging.getLogger(__name__)

T = TypeVar("T")

OUT_OF_TIME = NEXT_JOB
"""The exit status of a run that stopped for the next job: EX_TEMPFAIL."""
AGAIN = -1
"""No exit status: the run has stopped so that a stand-in's mask can widen at its next start."""
AT_CUT = -2
"""No exit status: all components have finished a job that ends before `run.end`."""
TICK = 0.1
_PARTING_PATIENCE = 3.0
"""For a coordinator to hear that the tasks are being ended for good."""


class Leaving(Exception):
    """The run is to stop in good order, before its end."""

    def __init__(self, status: int) -> None:
        self.status = status


def _may_follow_a_loss(error: Exception) -> bool:
    """A refusal would meet the next job too."""
    return isinstance(error, GridlinkError) and not isinstance(error, ConfigError)


def _ending(status: int | None) -> stop_note.Ending:
    """Name a job's status. It has none if someone else has stopped the run."""
    if status is None or status == AGAIN:
        return ""
    names: dict[int, stop_note.Ending] = {0: "finished", AT_CUT: "at_cut", OUT_OF_TIME: "left"}
    return names.get(status, "signalled")


class Job(ABC):
    def __init__(
        self,
        launcher: Launcher,
        cwd: Path | None,
        restarts: int,
        echo: Callable[[str], None] | None,
        repeatable: bool,
        length: Interval,
    ) -> None:
        self._length, self._when_finished = length, AT_CUT if length else 0
        """A job with a length is not the run's last, until the coordinator has said that it is."""
        self._launcher, self._restarts = launcher, restarts
        self._tasks, self._repeatable = launcher.tasks(), repeatable
        self._processes = TaskProcesses(launcher, cwd, echo)
        self._lives = self._processes.running
        self._crashes: list[Crash] = []
        self._unlaunched = Unlaunched(launcher.run, launcher.folder)
        self._last_reads = LastReads(launcher.folder, launcher.run.lost)
        self._patience = max(launcher.run.lost, LEAST_PATIENCE)
        self.heard_signal = 0
        self._starting = True
        self._why_left = ""

    @abstractmethod
    def _supervise(self) -> None:
        """Return once every task has finished."""

    @abstractmethod
    def _watch(self) -> None:
        """Look after the brokers. It may raise, to give up."""

    @abstractmethod
    def _crashed_by_now(self) -> list[Task]:
        """Look for exits, and give the tasks whose crashes have not been dealt with."""

    @abstractmethod
    def _unconfirmed(self) -> list[TaskProcess]:
        """Those that have given 0, and that may yet turn out to have crashed."""

    @abstractmethod
    def _has_ended_well(self, task: Task) -> bool: ...

    def _faults(self, life: TaskProcess) -> dict[int, Fault]:
        return self._processes.faults(life.task, self._processes.endings(life))

    def hear(self, number: int) -> None:
        self.heard_signal = self.heard_signal or number
        self._launcher.news.put(None)
        if self._starting:  # a start can wait for long, and cleans up after itself
            self._starting = False
            raise KeyboardInterrupt

    def run(self) -> int:
        try:
            outwaiting(self._launcher.start)()
            self._starting = False
        except KeyboardInterrupt:
            return 128 + self.heard_signal
        failed, finished, kept, reported, why = True, False, {}, False, ""
        status: int | None = None
        try:
            self._launcher.folder.resumed_file.unlink(missing_ok=True)
            self._supervise()
            failed, finished, kept = False, True, self._take_staying()
            return (status := self._when_finished)
        except Leaving as leaving:
            failed = False
            return (status := leaving.status)
        except Exception as error:
            if reason := self._launcher.folder.displacement():
                failed = False
                self._processes.echo = None  # The logs' names may be another run's by now.
                reported = self._launcher.folder.removed
                raise RunStopped(f"The run was stopped, since {reason}.") from None
            if isinstance(error, RunStopped):
                failed = False  # A request to stop it again could reach the next job.
                self._launcher.await_stop()
                has_started = self._processes.has_started_any
                if self._launcher.has_finished() and not (self._tasks and has_started):
                    if not has_started:
                        log.warning("The job had finished before this machine came back to it.")
                    return (status := self._when_finished)
            elif _may_follow_a_loss(error) and self._must_leave(failing=True):
                failed = False
                return (status := OUT_OF_TIME)
            if isinstance(error, GridlinkError) and (kept := self._take_staying()):
                log.error("%s", error)
            reported, why = True, str(error).partition(". ")[0]
            raise
        finally:
            last = ExitStack()
            last.callback(self._outwait, kept)
            words = f"The run has failed: {why.rstrip('.')}." if failed and why else ""
            ending = "failed" if failed else _ending(status)
            if ending == "left":
                why = self._why_left
                words = f"The job was cut short, and the next can resume. {why}"
            last.enter_context(notice.posted(self._launcher.folder, words))
            try:
                if self._lives and not self._is_stopped():
                    with suppress(GridlinkError, OSError):
                        self._launcher.announce_parting(self._lives, _PARTING_PATIENCE)
                self._processes.end(self._lives)
                if failed:
                    staying.await_last_reads(self._launcher.folder, [t.component for t in kept])
            finally:
                with last:
                    self._stop(failed, reported)
                    if ending:
                        stop_note.add_ending(self._launcher.folder, ending, why)
                    if finished:
                        self._launcher.on_finish()

    def _stop(self, failed: bool, reported: bool) -> None:
        """An error that is being `reported` is the cause, and this one must not take its place."""
        try:
            self._launcher.stop(failed)
        except (GridlinkError, OSError) as error:
            if not reported:
                raise
            if not self._launcher.folder.removed:
                log.error("%s", error)

    def _has_work(self) -> bool:
        """Another machine's supervisor may yet restart a viewer whose inputs have ended."""
        launcher = self._launcher
        return any(
            not (launcher.starts_all and staying.has_ended(launcher.folder, task.component))
            for task in self._lives
        )

    def _take_staying(self) -> dict[Task, TaskProcess]:
        folder = self._launcher.folder
        tasks = [task for task in self._lives if staying.marker(folder, task.component).exists()]
        return {task: self._lives.pop(task) for task in tasks}

    def _outwait(self, kept: dict[Task, TaskProcess]) -> None:
        self._lives.update(kept)
        is_relieved = locks.linger(self._launcher.folder) if kept else lambda: True
        for task in kept:
            log.warning("The job has ended, and %s stays. Press Ctrl-C to end it.", task.component)
        while self._lives and not (
            self.heard_signal or self._launcher.why_leave() or is_relieved()
        ):
            if staying.is_replaced(self._launcher.folder):
                break
            time.sleep(TICK)
            self._processes.reap()
        self._processes.end(self._lives)

    def _is_over(self) -> bool:
        """Whether the brokers can stop, now that the tasks here have finished."""
        if not self._launcher.is_over():
            return False
        if not self._launcher.starts_all:
            return True
        return not (self._unlaunched.are_at_work() or self._last_reads.are_due())

    def _require_folder(self) -> None:
        if reason := self._launcher.folder.displacement():
            raise RunStopped(reason)

    def _set_gates(self) -> None:
        launcher = self._launcher
        set_gates(launcher.folder, launcher.run, launcher.starts_all, self._is_timeless)

    def _begin_again_if_asked(self) -> None:
        if self._must_begin_again():
            log.warning("The job begins again, to widen a stand-in's mask.")
            raise Leaving(AGAIN)

    def _learn_end(self) -> None:
        folder, alone = self._launcher.folder, self._launcher.starts_all
        if cut := self._ask(partial(admin.begin_job, folder, self._length, alone, self._patience)):
            log.info("This job is to end at %s.", time_text(cut))
        self._when_finished = AT_CUT if cut else 0

    def _begin_at_cut(self) -> None:
        """Spares the models a start that would be refused. If a shard is silent, they name it."""
        launcher, specs = self._launcher, self._launcher.run.components
        past = {task.component for task in self._tasks if specs[task.component].checkpoint_every}
        with suppress(Timeout, PeerLost):
            if not launcher.heir:
                question = partial(launcher.models_past_cut, self._patience)
                past &= ask(question, 0, self._mind_the_run)
            if past:
                cut = time_text(ask(launcher.rewind, 0, self._mind_the_run))
                log.warning("%s did not stop at a cut. Rewound to %s.", min(past), cut)

    def _open_for_joined(self) -> bool:
        """For producers that may not write to the run's folder. False once none is awaited."""
        folder = self._launcher.folder
        if awaited := awaited_unknowns(folder, self._launcher.run):
            with suppress(GridlinkError):
                ranks = admin.status(folder, CAUSE_PATIENCE).ranks
                live = (r for r in ranks if not r.rank and r.state in ("running", "waiting"))
                for component in awaited.intersection(rank.component for rank in live):
                    know(folder, component)
        return bool(awaited)

    def _is_timeless(self, component: str) -> bool:
        view = self._ask(partial(admin.browse, self._launcher.folder, self._patience))
        return view.components[component].timeless

    def _is_stopped(self) -> bool:
        folder = self._launcher.folder
        return folder.stopped_file.exists() or folder.resumed_file.exists()

    def _see_off(self) -> None:
        """After someone's `down`. It tells the run nothing, since that may be in its next job.

        A task that had closed may take its time. Any other must not hang, or join the next job.
        """
        launcher, tasks = (
            self._launcher,
            [*self._lives, *(life.task for life in self._unconfirmed())],
        )
        unclosed = launcher.open_at_stop(tasks)
        unfinished = set(tasks if unclosed is None else unclosed)
        deadline = time.monotonic() + launcher.run.lost
        while True:
            crashed = self._crashed_by_now()
            crashed += [life.task for life in self._unconfirmed() if self._faults(life)]
            self._heed()
            if failed := crashed + [
                life.task for life in self._unconfirmed() if life.task in unfinished
            ]:
                raise self._stopped(failed[0])
            if not self._has_work():
                return
            if unclosed and (time.monotonic() > deadline or launcher.folder.resumed_file.exists()):
                raise self._stopped(unclosed[0])
            self._sleep()

    def _must_begin_again(self) -> bool:
        """Only if every component is one that could be restarted after a crash, or a stand-in."""
        folder, specs = self._launcher.folder, self._launcher.run.components
        if not (self._repeatable and widening.request(folder.path).exists()):
            return False
        records = self._ask(partial(admin.browse, folder, self._patience)).components
        return all(spec.command for spec in specs.values()) and all(
            records[task.component].timeless
            or own_program(specs[task.component]) == "stand-in"
            or has_noted_masks(folder, task.component)  # A refused join undoes `timeless`.
            or (specs[task.component].can_restart and not self._has_ended_well(task))
            for task in self._tasks
        )

    def _heed(self) -> None:
        if self.heard_signal:
            log.warning("Stopping on %s.", signal.Signals(self.heard_signal).name)
            raise Leaving(128 + self.heard_signal)
        if self._must_leave():
            raise Leaving(OUT_OF_TIME)

    def _must_leave(self, failing: bool = False) -> bool:
        if reason := self._launcher.why_leave(failing):
            self._leaving(f"Stopping {reason}.")
        return bool(reason)

    def _leaving(self, words: str) -> Leaving:
        """Log why the run is left to the next job, and give the exception that does so."""
        log.warning("%s%s", words, "" if self._launcher.must_close else " The next job can resume.")
        self._why_left = words
        return Leaving(OUT_OF_TIME)

    def _ask(self, question: Callable[[], T]) -> T:
        """For as long as a rank with all its restarts would try to join."""
        seconds = (1 + self._restarts) * self._patience
        stalled = self._launcher.run.stalled
        try:
            return ask(question, seconds, self._mind_the_run, stalled, self._is_only_slow)
        except (Timeout, PeerLost) as error:
            raise MachineLost(str(error)) from None

    def _is_only_slow(self) -> bool:
        """Whether there is a coordinator, which may be waiting for its disk."""
        with suppress(GridlinkError):
            return self._launcher.losses(CAUSE_PATIENCE).quorum
        return False

    def _mind_the_run(self) -> None:
        self._heed()
        self._watch()
        if self._launcher.folder.displacement() or self._is_stopped():
            raise STOPPED.error()

    def _sleep(self) -> None:
        """Ranks that end together are seen together, so that the cause is among them."""
        news = self._launcher.news
        with suppress(Empty):
            if self._launcher.rest > TICK:
                news.get(timeout=self._launcher.rest - TICK)
        time.sleep(TICK)
        while not news.empty():
            news.get()

    def _stopped(self, task: Task) -> RunStopped:
        """Seeds end a run whose ranks have all closed, even if one then crashes."""
        own = [each for each in self._crashes if not each.complaint]
        earlier = f" The last crash here: {own[-1]}." if own else ""
        return RunStopped(f"The run was stopped from outside, before {task} finished.{earlier}")
