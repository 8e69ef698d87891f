"""The job step of each component: which nodes it has, and how it is started."""

import os
import re
from collections import Counter
from functools import cache

from msgspec.structs import replace

from gridlink.client.joining.mpi_world import NAME_A_PLUGIN
from gridlink.config.spec import ComponentSpec, RunSpec
from gridlink.errors import ConfigError
from gridlink.launch.commands import starts
from gridlink.launch.crash_report import Crash, failure
from gridlink.launch.slurm.groups import Group
from gridlink.launch.slurm.job import Job, unbind
from gridlink.launch.slurm.layout import Layout, lay_out, shares_a_node
from gridlink.launch.tasks import Task

LEAST_PATIENCE = 10
"""Seconds for which a step waits for its CPUs, if `timeouts.lost` is shorter."""
_WRONG_PLUGIN = "unsupported PMI version|not built with SLURM's PMI"
"""The words of MPICH and of Open MPI."""
_OVERCOMMITTED = {"SLURM_OVERCOMMIT": "1", "OMPI_MCA_mpi_yield_when_idle": "1"}


class ComponentSteps:
    def __init__(
        self, run: RunSpec, job: Job, spares: int, seats: dict[str, int] | None = None
    ) -> None:
        """`seats` are for components that start more ranks than join the run."""
        self._run, self._job = run, job
        self._specs = {name: spec for name, spec in run.components.items() if spec.command}
        for name, count in (seats or {}).items():
            self._specs[name] = replace(self._specs[name], ranks=count)
        self._groups = {name: self._group_named_by(name) for name in self._specs}
        self._has_gpus = cache(job.has_gpus)
        self._layout = self._lay_out(spares)
        if counted := self._why_slurm_places():
            if spares:
                raise ConfigError(f"Gridlink cannot move ranks to a spare, since {counted}.")
            for group in job.groups:
                self._refuse_competing_for_gpus(group)
        self._placed = not counted
        self.tasks = {name: self._task(name) for name in self._specs}

    def homes(self, component: str) -> list[str]:
        """The node of each of its ranks, or none if Slurm places them."""
        return self._layout[component] if self._placed else []

    def move(self, homes: Layout) -> None:
        """Have each component's next start use these nodes."""
        if self._placed and homes != self._layout:
            self._layout = homes
            self._renew()

    def seats(self) -> Counter[str]:
        """How many ranks each node has."""
        return Counter(seat for hosts in self._layout.values() for seat in hosts)

    def has_gpus(self, group: Group) -> bool:
        return self._has_gpus(group, "node") or self._has_gpus(group, "task")

    def lay_out_again(self, spares: int) -> None:
        """Before any has started, on the nodes that the job has left."""
        self._layout = self._lay_out(spares)
        if self._placed and (counted := self._why_slurm_places()):
            raise ConfigError(f"On the other nodes, {counted}.")
        self._renew()

    def _renew(self) -> None:
        for name, task in self.tasks.items():
            moved = self._task(name)
            task.argv, task.variables, task.files = moved.argv, moved.variables, moved.files

    def _group_named_by(self, component: str) -> Group:
        number, groups = self._specs[component].het_group or 0, self._job.groups
        if number >= len(groups):
            raise ConfigError(
                f"{component} has het_group = {number}, and the job's last group is "
                f"{len(groups) - 1}. Add a group with `#SBATCH hetjob`, or change the run file."
            )
        return groups[number]

    def _specs_in(self, group: Group) -> dict[str, ComponentSpec]:
        return {name: spec for name, spec in self._specs.items() if self._groups[name] == group}

    def _lay_out(self, spares: int) -> Layout:
        parts = (self._lay_out_in(group, spares) for group in dict.fromkeys(self._groups.values()))
        return {name: hosts for part in parts for name, hosts in part.items()}

    def _lay_out_in(self, group: Group, spares: int) -> Layout:
        job, nodes = self._job, self._job.nodes_of(group)
        if spares and len(nodes) < (least := spares + 1 + group.is_whole_job):
            what = "a job" if group.is_whole_job else "groups"
            raise ConfigError(f"--spares {spares} needs {what} of {least} nodes or more.")
        nodes, specs = nodes[: len(nodes) - spares], self._specs_in(group)
        ranks = {n: s.ranks for n, s in specs.items() if starts(s) != "and places its ranks"}
        room = {node: job.room(node) for node in nodes}
        asked = {node: min(job.tasks.get(node, 0), room[node]) for node in nodes}
        if (needed := sum(ranks.values())) > sum(room.values()):
            whole = "the job" if group.is_whole_job else f"group {group.number} of the job"
            raise ConfigError(
                f"The components need {needed * group.threads} CPUs, and {whole} has "
                f"{sum(room.values()) * group.threads}{' without its spares' if spares else ''}. "
                "Ask Slurm for more tasks."
                + ("" if group.is_whole_job else " Or give some of them another het_group.")
            )
        return lay_out(ranks, asked if needed <= sum(asked.values()) else room)

    def _why_slurm_places(self) -> str:
        """Only Slurm knows which CPUs such a command has taken, or which GPUs are free."""
        for name in self._specs.keys() - self._layout.keys():
            return f"the command of {name} chooses its own nodes or CPUs"
        for name, group in self._groups.items():
            if len(self._specs_in(group)) > 1 and self._has_gpus(group, "job"):
                return "the job's GPUs were asked for with --gpus, and not for each node or task"
            if shares_a_node(self._layout, name) and self.has_gpus(group):
                return "components would share a node's GPUs, unless the job has more nodes"
        return ""

    def _refuse_competing_for_gpus(self, group: Group) -> None:
        """Each step, on so many nodes, asks again for the job's --gpus and its --gres."""
        steps = [s.ranks for s in self._specs_in(group).values() if starts(s) == "one rank"]
        if len(steps) < 2 or "SLURM_STEP_GRES" in os.environ or "SLURM_OVERLAP" in os.environ:
            return
        crowded = sum(steps) > len(self._job.nodes_of(group))
        if self._has_gpus(group, "job") or (crowded and self._has_gpus(group, "node")):
            raise ConfigError(
                "Slurm gives a step all the job's GPUs on its nodes, so one component would keep "
                "the others from starting. Ask for them with --gpus-per-task. Or ask with --gres, "
                "set SLURM_STEP_GRES=none, and give each component that uses GPUs a command with "
                "its own `srun --exact --gres=...`."
            )

    def _task(self, name: str) -> Task:
        spec, how = self._specs[name], starts(self._specs[name])
        ok = spec.ok_statuses or ()
        if how == "and places its ranks":
            return self._job.launcher_step(name, spec.command, self._groups[name])
        if how == "one rank" and not self._placed:
            patience = max(LEAST_PATIENCE, round(self._run.lost))
            return self._job.counted_step(
                name, spec.command, spec.ranks, self._groups[name], patience, ok
            )
        task = self._job.placed_step(name, spec.command, self._layout[name], how == "its ranks", ok)
        if shares_a_node(self._layout, name) or not self._placed:
            unbind(task)
        seats = self.seats()
        if any(seats[n] > self._job.room(n) for n in self._layout[name]):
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
