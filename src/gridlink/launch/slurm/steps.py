"""The job step of each component: which nodes it has, and where it goes when one is lost."""

import os
import re
from collections import Counter
from functools import cached_property

from gridlink.client.joining.mpi_world import NAME_A_PLUGIN
from gridlink.config.spec import RunSpec
from gridlink.errors import ConfigError
from gridlink.launch.commands import starts
from gridlink.launch.crash_report import Crash, failure
from gridlink.launch.slurm.job import Job, unbind
from gridlink.launch.slurm.layout import Layout, lay_out, shares_a_node
from gridlink.launch.tasks import Task, launcher_task

LEAST_PATIENCE = 10
"""Seconds for which a step waits for its CPUs, if `timeouts.lost` is shorter."""
_WRONG_PLUGIN = "unsupported PMI version|not built with SLURM's PMI"
"""The words of MPICH and of Open MPI."""
_OVERCOMMITTED = {"SLURM_OVERCOMMIT": "1", "OMPI_MCA_mpi_yield_when_idle": "1"}


class ComponentSteps:
    def __init__(self, run: RunSpec, job: Job, spares: int) -> None:
        self._run, self._job = run, job
        self._specs = {name: spec for name, spec in run.components.items() if spec.command}
        self._layout = self._lay_out(spares)
        if counted := self._why_slurm_places():
            if spares:
                raise ConfigError(f"Gridlink cannot move ranks to a spare, since {counted}.")
            self._refuse_competing_for_gpus()
        self._placed = not counted
        self.tasks = {name: self._task(name) for name in self._specs}

    def running_on(self, node: str) -> list[str]:
        """Where Slurm places the ranks, any component may be."""
        running = (name for name, task in self.tasks.items() if not task.finished)
        return [name for name in running if not self._placed or node in self._layout[name]]

    def seats(self) -> Counter[str]:
        """How many ranks each node has."""
        return Counter(seat for hosts in self._layout.values() for seat in hosts)

    @cached_property
    def has_gpus(self) -> bool:
        return any(map(self._job.has_gpus, ("node", "task")))

    def why_fixed(self, struck: list[str]) -> str:
        """Why these components cannot begin again on other nodes, if they cannot."""
        for name in struck:
            if not self._specs[name].can_restart:
                return f"{name} has no checkpoint_every"
        return "" if self._placed else "Slurm places the ranks"

    def spare_for(self, node: str, others: list[str]) -> str:
        seats, job = self.seats(), self._job
        free = (other for other in others if not seats[other])
        return next((other for other in free if job.cpus[other] >= seats[node] * job.threads), "")

    def move(self, node: str, heir: str, struck: list[str]) -> None:
        """The struck components' steps are doomed, and begin again with the heir."""
        for name, hosts in self._layout.items():
            self._layout[name] = [heir if host == node else host for host in hosts]
        self._renew(struck)

    def lay_out_again(self, spares: int) -> None:
        """Before any has started, on the nodes that the job has left."""
        self._layout = self._lay_out(spares)
        if self._placed and (counted := self._why_slurm_places()):
            raise ConfigError(f"On the other nodes, {counted}.")
        self._renew(list(self.tasks))

    def _renew(self, names: list[str]) -> None:
        for name in names:
            task, moved = self.tasks[name], self._task(name)
            task.argv, task.variables, task.files = moved.argv, moved.variables, moved.files
            task.doomed = True

    def _lay_out(self, spares: int) -> Layout:
        job = self._job
        if spares and len(job.nodes) < spares + 2:
            raise ConfigError(f"--spares {spares} needs a job of {spares + 2} nodes or more.")
        nodes = job.nodes[: len(job.nodes) - spares]
        ranks = {n: s.ranks for n, s in self._specs.items() if starts(s) != "and places its ranks"}
        room = {node: job.cpus[node] // job.threads for node in nodes}
        asked = {node: min(job.tasks.get(node, 0), room[node]) for node in nodes}
        if (needed := sum(ranks.values())) > sum(room.values()):
            raise ConfigError(
                f"The components need {needed * job.threads} CPUs, and the job has "
                f"{sum(room.values()) * job.threads}{' without its spares' if spares else ''}. "
                "Ask Slurm for more tasks."
            )
        return lay_out(ranks, asked if needed <= sum(asked.values()) else room)

    def _why_slurm_places(self) -> str:
        """Only Slurm knows which CPUs such a command has taken, or which GPUs are free."""
        for name in self._specs.keys() - self._layout.keys():
            return f"the command of {name} chooses its own nodes or CPUs"
        crowded = any(shares_a_node(self._layout, name) for name in self._layout)
        if len(self._specs) > 1 and self._job.has_gpus("job"):
            return "the job's GPUs were asked for with --gpus, and not for each node or task"
        if crowded and self.has_gpus:
            return "components would share a node's GPUs, unless the job has more nodes"
        return ""

    def _refuse_competing_for_gpus(self) -> None:
        """Each step, on so many nodes, asks again for the job's --gpus and its --gres."""
        job = self._job
        steps = [spec.ranks for spec in self._specs.values() if starts(spec) == "one rank"]
        if len(steps) < 2 or "SLURM_STEP_GRES" in os.environ or "SLURM_OVERLAP" in os.environ:
            return
        if job.has_gpus("job") or (sum(steps) > len(job.nodes) and job.has_gpus("node")):
            raise ConfigError(
                "Slurm gives a step all the job's GPUs on its nodes, so one component would keep "
                "the others from starting. Ask for them with --gpus-per-task. Or ask with --gres, "
                "set SLURM_STEP_GRES=none, and give each component that uses GPUs a command with "
                "its own `srun --exact --gres=...`."
            )

    def _task(self, name: str) -> Task:
        spec, how = self._specs[name], starts(self._specs[name])
        if how == "and places its ranks":
            task = launcher_task(name, spec.command)
            task.variables = {**task.variables, "SLURM_JOB_NAME": name}  # It names the steps.
            return task
        if how == "one rank" and not self._placed:
            patience = max(LEAST_PATIENCE, round(self._run.lost))
            return self._job.counted_step(name, spec.command, spec.ranks, patience)
        task = self._job.placed_step(name, spec.command, self._layout[name], how == "its ranks")
        if shares_a_node(self._layout, name) or not self._placed:
            unbind(task)
        seats = self.seats()
        if any(seats[n] * self._job.threads > self._job.cpus[n] for n in self._layout[name]):
            unbind(task)
            task.variables = {**task.variables, **_OVERCOMMITTED}
        return task


def refuse_known_causes(crash: Crash) -> None:
    """For a step's first start. No restart would cure these."""
    if re.search("Unable to create step.* busy", crash.words):
        raise failure(
            crash,
            "The other components' steps left no room for it. Slurm may give a step whole "
            "cores, so ask for one more core a node for each component, or for "
            "--hint=nomultithread.",
        )
    if re.search(_WRONG_PLUGIN, crash.words):
        raise failure(crash, f"Its MPI could not start under Slurm. {NAME_A_PLUGIN}.")
