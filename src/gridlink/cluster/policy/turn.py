"""One turn of the policy, and the few things that its rules can do."""

import logging
from collections.abc import Collection, Iterable
from typing import NamedTuple

from gridlink.cluster.policy.facts import Facts
from gridlink.cluster.policy.false_ends import FalseEnds
from gridlink.config.cuts import ending_at
from gridlink.config.spec import ComponentSpec
from gridlink.wire import messages as m
from gridlink.wire.job import (
    Crashed,
    JobRecord,
    Outcome,
    TaskKey,
    TaskRecord,
    TaskState,
    task_name,
)
from gridlink.wire.report import Failure


class Replace(NamedTuple):
    """This broker is to have an heir, so it must be given no more shards if it returns."""

    broker: str
    job: int


class GiveUp(NamedTuple):
    """This member is to be lost at the next rewind."""

    member: int
    cause: str


Act = m.Relaunch | m.Exited | m.Detach | m.RollBack | m.Restart | Replace | GiveUp
"""A change to the coordinator's other records. It is committed together with the job's."""
_KEPT_LINES = 200


class Turn:
    """It changes nothing but `record` and `acts`. The facts stay as they were before those acts."""

    def __init__(self, record: JobRecord, facts: Facts) -> None:
        self.record, self.facts, self.run = record, facts, facts.view.spec
        self.acts: list[Act] = []
        self._replaced: set[TaskKey] = set()

    def spec(self, task: TaskRecord) -> ComponentSpec:
        return self.run.components[task.component]

    def tasks_of(self, component: str) -> list[TaskRecord]:
        return [task for task in self.record.tasks if task.component == component]

    def tasks_in(self, *states: TaskState) -> list[TaskRecord]:
        return [task for task in self.record.tasks if task.state in states]

    def ranks(self, tasks: Iterable[TaskRecord]) -> dict[str, list[int]]:
        ranks: dict[str, list[int]] = {}
        for task in tasks:
            own = range(self.spec(task).ranks) if task.rank is None else [task.rank]
            ranks.setdefault(task.component, []).extend(own)
        return ranks

    def at_work(self) -> list[TaskRecord]:
        """The tasks whose commands the job has yet to see the end of."""
        seen = ((task, self.facts.process(task)) for task in self.tasks_in("pending", "started"))
        return [task for task, each in seen if not (each and (each.exit or each.stays))]

    @property
    def has_fresh_survey(self) -> bool:
        """Whether it began after the closes of every pending task had been made void."""
        return self.facts.survey is not None and self.facts.survey.stops == self.record.stops

    def say(self, line: str, level: int = logging.WARNING) -> None:
        self.record.said = [*self.record.said[1 - _KEPT_LINES :], (level, line)]
        self.record.said_count += 1

    def end(
        self,
        status: int,
        reason: str = "",
        crash: Crashed | None = None,
        error: Failure | None = None,
    ) -> None:
        self.record.outcome = self.record.outcome or Outcome(status, reason, crash, error)

    def finish(self, tasks: Collection[TaskRecord], state: TaskState = "finished") -> None:
        for task in tasks:
            task.state = state
        if tasks:
            self.acts.append(m.Exited(0, self.ranks(tasks), self.record.id, 0))

    def restart_group(self, task: TaskRecord) -> list[TaskRecord]:
        """The tasks that must start again with this one."""
        spec = self.spec(task)
        return self.tasks_of(task.component) if spec.checkpoint_every or spec.outputs else [task]

    def restart(self, task: TaskRecord, needs_rewind: bool = False) -> None:
        """End a task that has failed, and all that must go back with it."""
        if self.record.terms.share and self.spec(task).checkpoint_every:
            self._recall_with_misled(task.component)
        self.stop(self.restart_group(task), failed=task)
        self.go_back(needs_rewind or self.spec(task).restarts_at_cut)

    def recall(self, component: str, along: Collection[str] = ()) -> None:
        """Have the other shares restart their ranks of it, and all shares those of `along`."""
        if self.record.terms.share:
            count = self.facts.view.components[component].restarts
            self.acts.append(m.Restart(0, component, count, "", "", True, list(along)))
            if component in self.record.tries:
                self.record.restarts[component] = count + 1

    def _recall_with_misled(self, component: str) -> None:
        """Or the shares would find them one by one, and a reader's next life could see a close."""
        survey = self.facts.survey
        along = self.false_ends().restarting_along(survey.status, component) if survey else {}
        for reader, producer in along.items():
            self.say_misled(reader, producer)
        self.recall(component, along)

    def false_ends(self, seen: Collection[tuple[str, int, int]] = ()) -> FalseEnds:
        job, terms = self.facts.view.run.job, self.record.terms
        if job and job.end:
            return FalseEnds(ending_at(self.run, job.end), seen=seen)
        return FalseEnds(self.run, terms.must_close, terms.their_end, seen)

    def say_misled(self, reader: str, producer: str) -> None:
        self.say(f"Restarting {reader}, which may have seen {producer} close.")

    def go_back(self, needs_rewind: bool) -> None:
        """Take the whole run back with a restart, if it must go."""
        if needs_rewind:
            self.rewind()
        elif self.facts.is_replayable() and not self.record.is_starting_over:
            self.say(
                "Both copies of some steps are lost. Every component starts again from its "
                "checkpoint."
            )
            self._start_over()
            self.acts.append(m.RollBack(0, self.facts.view.run.generation))

    def rewind(self) -> None:
        """The launcher is ordered to make it once the tasks have ended."""
        self.record.rewind_from = self.facts.view.run.history
        self._start_over()

    def _start_over(self) -> None:
        self.record.is_starting_over = True
        self.stop(self.tasks_in("started"))

    def stop(
        self, tasks: list[TaskRecord], failed: TaskRecord | None = None, job: bool = False
    ) -> None:
        """Make them pending, but for those whose ranks have left the run. `job` begins one anew."""
        self.record.stops += 1
        self._replace(tasks, failed, job)

    def start(self, tasks: list[TaskRecord]) -> None:
        """Their last processes may have joined after they were stopped, so those lives end too."""
        self._replace(tasks)
        for task in (each for each in tasks if each.state == "pending"):
            task.state, task.start, task.is_awaited = "started", task.start + 1, False
            task.is_doomed = False

    def _replace(
        self, tasks: list[TaskRecord], failed: TaskRecord | None = None, job: bool = False
    ) -> None:
        """End the ranks' present lives, so that no close of theirs ends a read."""
        tasks = [task for task in tasks if job or task.key not in self._replaced]
        if not (tasks or job):
            return
        sound = {task.key: task for task in tasks if task is not failed and self._is_sound(task)}
        launched = [name for name, spec in self.run.components.items() if job and spec.command]
        whole = [task.component for task in tasks if task.rank is None]
        word = m.Relaunch(
            0, self.ranks(tasks), self.record.id, 0, launched, self.ranks(sound.values()), whole
        )
        self.acts.append(word)
        spared, done = self.facts.spared(word), []
        for task in tasks:
            if (task.rank or 0) not in spared.get(task.component, ()):
                task.state = "pending"
                self._replaced.add(task.key)
            elif task.key not in sound:
                name = task_name(task.key)
                self.say(
                    f"{name} has detached and finished, so it does not start again.", logging.INFO
                )
                done.append(task)
        self.finish(done)
        for state in (
            "finished",
            "dropped",
        ):  # An exit counts only in the generation of its record.
            self.finish([task for task in sound.values() if task.state == state], state)

    def _is_sound(self, task: TaskRecord) -> bool:
        """Whether it runs, or has ended as it should."""
        ending = self.facts.exit(task)
        return task.state != "pending" and not (ending and (ending.faults or not ending.is_ok))

    def heir_of(self, machine: str) -> str:
        while machine in self.record.heirs:
            machine = self.record.heirs[machine]
        return machine

    def spare_for(self, machine: str) -> str | None:
        """A machine of its kind that has no ranks, is to get none, and has not been avoided."""
        homes = {home for task in self.record.tasks for home in task.machines}
        taken = {*homes, *self.record.heirs, *self.record.heirs.values()}
        free = [name for name in self.facts.machines if name not in taken]
        free.sort(key=lambda name: self.facts.machines[name].is_first)
        fit = (name for name in free if not self.facts.losses.troubles(name))
        return next((name for name in fit if self.has_room(name, machine)), None)

    def has_room(self, spare: str, machine: str) -> bool:
        """Whether the spare is of the machine's kind, and has processors for its ranks."""
        own, other = self.facts.machines[spare], self.facts.machines[machine]
        homes = (home for task in self.record.tasks for home in task.machines)
        ranks = sum(machine in (home, self.heir_of(home)) for home in homes)
        return own.kind == other.kind and (own.room is None or own.room >= ranks)

    def can_leave(self, machine: str) -> bool:
        if self.record.terms.share:
            can_move = all(self.spec(task).can_restart for task in self.record.tasks)
            ended = self.tasks_in("finished", "dropped")  # A spare would start those again.
            can_move &= not any(self.spec(task).checkpoint_every for task in ended)
            return self.record.vacated_at is not None or (can_move and self.facts.shares.has_spare)
        return bool(machine and (machine in self.record.heirs or self.spare_for(machine)))

    def avoid(self, machine: str, why: str) -> None:
        """Give the machine an heir, if there is a spare. Its ranks move at their next start."""
        if self.record.terms.share:
            if self.record.vacated_at is None and self.can_leave(machine):
                self.record.vacated_at = self.facts.now
                self.say(f"{why} A spare takes its ranks.")
        elif machine and machine not in self.record.heirs and (spare := self.spare_for(machine)):
            self.record.heirs[machine] = spare
            self.say(f"{why} {spare} takes its place.")
