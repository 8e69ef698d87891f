"""The groups of a heterogeneous job, each with its own kind of node. Any other job has one."""

import os
import re
from dataclasses import dataclass


@dataclass(frozen=True)
class Group:
    number: int
    is_whole_job: bool

    def variable(self, name: str) -> str:
        """Slurm sets each of a job's variables for each group."""
        return name if self.is_whole_job else f"{name}_HET_GROUP_{self.number}"

    def setting(self, name: str, default: str = "") -> str:
        return os.environ.get(self.variable(name), default)

    @property
    def threads(self) -> int:
        return int(self.setting("SLURM_CPUS_PER_TASK", "1"))

    @property
    def options(self) -> list[str]:
        """For srun. No variable can stand for them."""
        return [] if self.is_whole_job else [f"--het-group={self.number}"]


def own_groups() -> list[Group]:
    """A plain job inherits the variables of a heterogeneous one that submits it."""
    if os.environ.get("SLURM_JOB_ID_HET_GROUP_0") != os.environ["SLURM_JOB_ID"]:
        return [Group(0, is_whole_job=True)]
    return [Group(n, is_whole_job=False) for n in range(int(os.environ["SLURM_HET_SIZE"]))]


def with_options(command: str, group: Group) -> str:
    """For an srun that the command names by its path, and so does not look for on PATH."""
    return re.sub(r"/srun[\"']?(?=\s)", lambda srun: " ".join([srun[0], *group.options]), command)
