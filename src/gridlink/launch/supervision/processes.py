"""The processes that one launcher has started for its tasks."""

import time
from collections.abc import Callable, Iterable
from pathlib import Path

from gridlink.client.calls import exit_note
from gridlink.config.spec import ComponentSpec
from gridlink.launch.crash_report import Crash
from gridlink.launch.launcher import Launcher
from gridlink.launch.strays import daemons, kill_orphans
from gridlink.launch.supervision import hidden_exits, staying
from gridlink.launch.supervision.hidden_exits import Fault
from gridlink.launch.tasks import Task, TaskProcess, end


class TaskProcesses:
    def __init__(
        self, launcher: Launcher, cwd: Path | None, echo: Callable[[str], None] | None
    ) -> None:
        self._launcher, self._folder, self._cwd, self.echo = launcher, launcher.folder, cwd, echo
        self.running: dict[Task, TaskProcess] = {}
        self.has_started_any = False

    def start(self, tasks: list[Task]) -> None:
        self.has_started_any = True
        for component in {task.component for task in tasks}:
            staying.marker(self._folder, component).unlink(missing_ok=True)
        for index, task in enumerate(tasks):
            time.sleep(self._launcher.stagger if index else 0)
            spec = self._spec(task)
            cwd = Path(spec.cwd) if spec.cwd else self._cwd
            exit_note.clear(self._folder, task.component, task.rank)
            self.running[task] = TaskProcess(task, self._folder, cwd, spec.env or {})

    def end(self, tasks: Iterable[Task]) -> None:
        lives = [self.running.pop(task) for task in list(tasks) if task in self.running]
        end(lives, self._launcher.ask_to_end(lives))
        self._launcher.kill_remains([life.task for life in lives])
        for life in lives:
            self._show(life)

    def reap(self) -> list[tuple[TaskProcess, Crash | None]]:
        """Those whose commands have ended, each with its crash unless its status means success."""
        ended: list[tuple[TaskProcess, Crash | None]] = []
        for task, life in list(self.running.items()):
            status, crash = life.status(), None
            is_ok = status is not None and self._spec(task).is_ok(status)
            if status is None and (rank := self._launcher.unlaunched_rank(life)) is not None:
                self.end([task])
                what = f"lacks its rank {rank}, which srun has failed to launch"
                ended.append((life, Crash(task, 1, life.last_words(), life.log, what, "", rank)))
            if status is not None and not (is_ok and self.runs_in_background(life)):
                self.running.pop(task).kill()
                if not is_ok:
                    crash = Crash(task, status, life.last_words(), life.log)
                    crash = self._launcher.first_failure(crash, life.output())
                ended.append((life, crash))
            self._show(life)
        kill_orphans({life.start_id for life, _ in ended})
        self._launcher.kill_remains([life.task for life, crash in ended if crash])
        return ended

    def endings(self, life: TaskProcess) -> dict[int, exit_note.Ending]:
        """By rank. One that noted no status has its command's, if it was the whole command."""
        task, status = life.task, life.status()
        endings = exit_note.read(self._folder, task.component, task.rank, life.start_id)
        for rank, each in endings.items() if task.rank is not None else ():
            if each.status is None and each.bearer == life.group and status in range(128):
                endings[rank] = each._replace(status=status)
        return endings

    def faults(self, task: Task, endings: dict[int, exit_note.Ending]) -> dict[int, Fault]:
        """By rank, what its own note says against the success of its command."""
        found = {r: hidden_exits.fault_of(each, self._spec(task)) for r, each in endings.items()}
        return {rank: fault for rank, fault in found.items() if fault}

    def runs_in_background(self, life: TaskProcess) -> bool:
        """Whether a command that has ended has left one of its ranks running, as `setsid` does."""
        pids = [each.pid for each in self.endings(life).values() if each.status is None]
        return bool(daemons(life.start_id, pids))

    def meant_closes(self) -> dict[Task, dict[int, int]]:
        """By task and rank, the lives that have detached by a close and ended well.

        Those need not wait for the exit of the command that has started them all.
        """
        found = {
            task: hidden_exits.meant_closes(self.endings(life), self._spec(task))
            for task, life in self.running.items()
            if task.rank is None and self._spec(task).detach_on_close
            if not (task.doomed or self._launcher.is_in_doubt(task))
        }
        return {task: lives for task, lives in found.items() if lives}

    def _spec(self, task: Task) -> ComponentSpec:
        return self._launcher.run.components[task.component]

    def _show(self, life: TaskProcess) -> None:
        if self.echo:
            for line in life.new_lines():
                self.echo(f"[{life.task}] {line}")
