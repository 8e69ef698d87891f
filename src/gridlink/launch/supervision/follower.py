"""A job whose tasks the coordinator's policy starts and ends. This side only obeys and reports."""

import time
from collections.abc import Callable
from contextlib import nullcontext
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path

from msgspec import structs

from gridlink.client.calls import exit_note
from gridlink.client.joining.mask_gate import open_gate
from gridlink.config.times.periods import Interval
from gridlink.errors import RunStopped
from gridlink.launch.crash_report import Crash, RunFailed, exit_of, failure
from gridlink.launch.launcher import Launcher
from gridlink.launch.strays import daemons
from gridlink.launch.supervision import notice, staying
from gridlink.launch.supervision.job import Job
from gridlink.launch.supervision.loop import Loop
from gridlink.launch.tasks import Task, TaskProcess
from gridlink.util.machine_lost import MachineLost
from gridlink.wire.job import (
    NEXT_JOB,
    Exit,
    JobTerms,
    Orders,
    Outcome,
    Process,
    Report,
    TaskKey,
    TaskRecord,
)
from gridlink.wire.records import REWOUND, STOPPED

_CLOSES_REST = 1.0


@dataclass
class _Start:
    """One start of a task, for as long as the reports have it."""

    order: TaskRecord
    life: TaskProcess
    exit: Exit | None = None


class Follower(Job):
    def __init__(
        self,
        launcher: Launcher,
        cwd: Path | None,
        restarts: int,
        echo: Callable[[str], None] | None,
        repeatable: bool = False,
        length: Interval = 0,
    ) -> None:
        super().__init__(launcher, cwd, restarts, echo, repeatable, length)
        self._terms = JobTerms(
            restarts,
            launcher.must_close,
            launcher.their_end,
            share=launcher.share,
            is_heir=launcher.heir,
            command=launcher.command,
            has_broker=launcher.has_broker,
        )
        self._homes: list[tuple[TaskKey, list[str]]] = []
        self._starts: dict[TaskKey, _Start] = {}
        self._ended: dict[tuple[TaskKey, int], Crash] = {}
        """The last words of each start that has ended, any of which may prove the root cause."""
        self._finished: set[TaskKey] = set()
        self._closes: dict[str, dict[int, int]] = {}
        self._next_closes = 0.0
        self._has_begun = False
        self._loop = Loop(
            self,
            launcher.folder,
            self._patience,
            time.monotonic,
            self._ask,
            lambda: launcher._via,
            lambda: launcher.report_rest(bool(self._loop.orders and self._loop.orders.is_done)),
        )

    def _supervise(self) -> None:
        launcher = self._launcher
        self._homes = [(task.key, launcher.homes(task)) for task in self._tasks]
        if launcher.run.rewinds_by_itself:
            self._begin_at_cut()
        if not launcher.heir:
            self._set_gates()
        is_gated = launcher.starts_all
        while True:
            try:
                self._loop.turn()
            except RunStopped:
                self._require_folder()
                if launcher.starts_all and self._processes.has_started_any:
                    return self._see_off()
                if ended := [each.life.task for each in self._starts.values() if each.exit]:
                    raise self._stopped(ended[0]) from None
                raise
            if orders := self._loop.orders:
                self._follow(orders)
            self._watch()
            is_gated = is_gated and self._open_for_joined()
            if orders and orders.is_done and not self._has_work() and self._is_over():
                return self._require_folder()
            if orders and not orders.is_settled:
                launcher.news.put(None)
            self._sleep()
            self._require_folder()
            if launcher.starts_all and self._is_stopped():
                return self._see_off()

    def _watch(self) -> None:
        self._launcher.watch()
        if self._launcher.heir or self._loop.orders:  # A job's start has limits of its own.
            self._launcher.mind_coordinator(self._loop.seconds_headless)

    def _follow(self, orders: Orders) -> None:
        launcher = self._launcher
        launcher.reached = max(orders.reached, launcher.reached or 0)
        if orders.outcome:
            raise self._error(orders.outcome)
        finished = {each.key for each in orders.tasks if each.state in ("finished", "dropped")}
        for component, rank in finished - self._finished:
            if rank in (0, None):
                open_gate(launcher.folder, component)
        self._finished = finished

    def _error(self, outcome: Outcome) -> Exception:
        if outcome.error:
            return outcome.error.error()
        if outcome.status == NEXT_JOB and not outcome.crash:
            return self._leaving(outcome.reason)
        error = RunFailed(outcome.reason)
        if cause := outcome.crash:
            crash = self._ended.get((cause.task, cause.start))
            if not (crash or cause.task in self._starts):  # It was on another machine.
                return RunFailed(f"{cause}. {outcome.reason}")
            crash = crash or _last_words(self._starts[cause.task].life)
            error = failure(replace(crash, verdict=cause.what, remedy=cause.remedy), outcome.reason)
        return MachineLost(str(error)) if outcome.status == NEXT_JOB else error

    def obey(self, orders: Orders) -> None:
        for order in orders.tasks:
            if order.is_doomed and order.key in self._starts:
                self._starts[order.key].life.task.doomed = True
        self._launcher.obey(orders)
        if orders.outcome:
            return
        if not self._has_begun:
            self._ask(partial(self._launcher.check_past, self._patience))
            self._learn_end()
            self._has_begun = True

    def start(self, tasks: list[TaskRecord]) -> None:
        own = [self._launcher.task_for(order) for order in tasks]
        self._processes.start(own)
        for order, task in zip(tasks, own, strict=True):
            self._starts[order.key] = _Start(order, self._lives[task])

    def signal(self, processes: list[Process], orders: Orders) -> None:
        folder, starts = self._launcher.folder, [self._starts.pop(p.task) for p in processes]
        with notice.rewinding(folder) if orders.is_rewinding else nullcontext():
            self._processes.end(each.life.task for each in starts)
        for each in starts:
            exit_note.clear(folder, *each.order.key)
            if not each.exit:
                self._ended[each.order.key, each.order.start] = _last_words(each.life)

    def report(self) -> Report:
        crashes = self._collect()
        self._heed()
        for each in self._starts.values():
            if each.exit and each.exit.is_ok:
                self._read_notes(each, each.exit)
        if crashes or any(each.exit and each.exit.faults for each in self._starts.values()):
            self._begin_again_if_asked()
        for crash in crashes:
            if crash.complaint.startswith("RunStopped") and REWOUND not in crash.complaint:
                raise STOPPED.error()
            self._launcher.check_start(crash, not self._starts[crash.task.key].order.restarts)
        launcher, components = self._launcher, {task.component for task in self._lives}
        stay = {
            name
            for name in components
            if launcher.starts_all and staying.has_ended(launcher.folder, name)
        }
        if time.monotonic() >= self._next_closes:
            meant = self._processes.meant_closes()
            self._closes = {task.component: lives for task, lives in meant.items()}
            self._next_closes = time.monotonic() + _CLOSES_REST
        ended, unlocked = launcher.absent_lives()
        return Report(
            job=launcher.id,
            terms=self._terms,
            homes=self._homes,
            machines=launcher.machines(),
            processes=[
                Process(key, each.order.start, each.exit, key[0] in stay and not each.exit)
                for key, each in self._starts.items()
            ],
            restarts=launcher.heard_restarts,
            closes=self._closes,
            ended_lives=ended,
            unlocked_lives=unlocked,
            time_left=launcher.time_left(),
        )

    def _collect(self) -> list[Crash]:
        crashes = []
        if reaped := self._processes.reap():
            self._launcher.look_for_losses()
        for life, crash in reaped:
            own = self._starts[life.task.key]
            ended = self._ended[own.order.key, own.order.start] = crash or _last_words(life)
            own.exit = exit_of(ended, life.output() if crash else ended.words, is_ok=not crash)
            if crash and (rank := crash.unlaunched_rank) is not None:
                own.exit = structs.replace(own.exit, unreached=own.order.machines[rank : rank + 1])
            crashes += [crash] if crash else []
        self._crashes += crashes
        return crashes

    def _read_notes(self, start: _Start, ending: Exit) -> None:
        """A rank that its command has left in the background may have joined since the exit."""
        life, processes = start.life, self._processes
        endings = processes.endings(life)
        ranks = self._launcher.ranks([life.task])[life.task.component]
        has_daemons = len(endings) < len(ranks) and bool(daemons(life.start_id))
        if processes.runs_in_background(life):
            self._lives[life.task], start.exit = life, None
            return
        endings = processes.endings(life)  # It may have ended just before that look.
        faults = processes.faults(life.task, endings)
        start.exit = structs.replace(
            ending,
            noted=sorted(endings),
            faults={rank: (fault.what, fault.remedy) for rank, fault in faults.items()},
            has_daemons=has_daemons,
        )

    def _unconfirmed(self) -> list[TaskProcess]:
        return [each.life for each in self._starts.values() if each.exit and each.exit.is_ok]

    def _crashed_by_now(self) -> list[Task]:
        """A task that awaits its next start has no process, and has not finished either."""
        self._collect()
        orders = self._loop.orders.tasks if self._loop.orders else []
        owed = {each.key for each in orders if each.state not in ("finished", "dropped")}
        return [
            each.life.task for each in self._starts.values() if each.exit and not each.exit.is_ok
        ] + [task for task in self._tasks if task.key in owed and task.key not in self._starts]

    def _has_ended_well(self, task: Task) -> bool:
        start = self._starts.get(task.key)
        return task.key in self._finished or bool(
            start and start.exit and start.exit.is_ok and not start.exit.faults
        )


def _last_words(life: TaskProcess) -> Crash:
    return Crash(life.task, life.status() or 0, life.last_words(), life.log)
