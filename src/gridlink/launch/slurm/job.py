"""The Slurm job that this process runs in: what Slurm says of it, and how its steps are started.

Every step overlaps the others, on nodes that Gridlink names. Slurm's own count of free CPUs cannot
be used: `mpirun` takes whole nodes for its daemons, and a job that has lost a node never gets the
CPUs of its dead steps back.
"""

import os
import re
import shlex
import shutil
import subprocess
import sys
from collections import Counter
from collections.abc import Collection, Sequence
from contextlib import suppress
from functools import cached_property
from itertools import groupby
from typing import NamedTuple

from gridlink.client.net.discovery import ONE_RANK
from gridlink.errors import ConfigError, GridlinkError
from gridlink.launch.commands import calls_srun
from gridlink.launch.slurm.groups import Group, own_groups, with_options
from gridlink.launch.tasks import UNBOUND, Task, launcher_task, shell
from gridlink.util import slurmctld
from gridlink.util.slurmctld import ControllerAway, ask, call
from gridlink.wire.folder import scheduler_job

_CLASHING = tuple(
    f"SLURM_{name}" for name in ("NTASKS_PER_NODE", "CLUSTERS", "EXACT", "EXCLUSIVE", "HOSTFILE")
)
"""Variables of the job or of a user's profile that srun would take for options."""
_OF_THE_FIRST_GROUP = (
    *("SLURM_NODELIST", "SLURM_JOB_NODELIST", "SLURM_NNODES", "SLURM_JOB_NUM_NODES"),
    *("SLURM_NTASKS", "SLURM_NPROCS", "SLURM_TASKS_PER_NODE", "SLURM_JOB_CPUS_PER_NODE"),
)
_ANY_STEP = ("--mem=0", "--export=ALL")
"""With --mem=0 a step may use the job's memory, and takes none of it from the other steps."""
_SERVICE = "gridlink.service"
_TRIAL = 30.0
_RUNNING = re.compile(r"(?:RUNNING|RESIZING) (\S+) (\d+) (\S+)")
_NO_SUCH_STEP = re.compile("not found running|No steps running")
_NO_PLUGIN = r"\bMpiDefault = (none|\(null\))"
"""As old and new releases of Slurm print it."""


def in_allocation() -> bool:
    """In a batch script or under `salloc`, but not as one task of a step."""
    if "SLURM_JOB_ID" not in os.environ or "SLURM_JOB_NODELIST" not in os.environ:
        return False
    if not _names_a_step():
        return True
    # A job that was submitted from a step, such as an interactive shell, inherits its variables.
    step = f"--steps={os.environ['SLURM_JOB_ID']}.{os.environ['SLURM_STEP_ID']}"
    try:
        return slurmctld.outwait(lambda: ask("squeue", step, "--format=%i")) == ["STEPID"]
    except ControllerAway:
        raise
    except (GridlinkError, OSError):
        return False


def _names_a_step() -> bool:
    """The highest ids are those of the batch script and of salloc's shell."""
    step = os.environ.get("SLURM_STEP_ID")
    return step is not None and int(step) < 0xFFFFFFF0


class Standing(NamedTuple):
    is_batch: bool
    is_current: bool
    """A task that was cut off may live on after the job has started again."""
    may_requeue: bool
    is_running: bool
    has_failed: bool
    """And is ending. Slurm gives no reason for the end of a job that was cancelled."""
    was_signalled: bool


class Job:
    def __init__(self) -> None:
        if _names_a_step():  # srun would bind to the CPUs of that other job.
            for name in [name for name in os.environ if name.startswith("SLURM_CPU_BIND")]:
                del os.environ[name]
        self._id = os.environ["SLURM_JOB_ID"]
        self.groups = own_groups()
        self.group_of: dict[str, Group] = {}
        self.cpus: dict[str, int] = {}
        self.tasks: dict[str, int] = {}
        for group in self.groups:
            self._add_nodes(group)
        self.nodes = self._given = list(self.group_of)
        """Without those that were dead from the start."""
        self.port = 20000 + int(self._id) % 10000  # below the kernel's ephemeral ports
        # One task's own id names the whole array. Any other job may have inherited these two.
        if os.environ.get("SLURM_ARRAY_JOB_ID") == self._id:
            self._id += f"_{os.environ['SLURM_ARRAY_TASK_ID']}"
        self._squeue = ("squeue", "--noheader", "--sort=i", f"--jobs={self._id}")
        """A heterogeneous job gets a line for each component. By id, its own comes first."""
        self._clashing = {*_CLASHING, *(g.variable(n) for g in self.groups for n in _CLASHING)}
        self._srun = "env", *(f"--unset={name}" for name in sorted(self._clashing)), "srun"
        self._written_off: set[str] = set()

    def _add_nodes(self, group: Group) -> None:
        nodes = _hostnames(group.setting("SLURM_JOB_NODELIST"))
        if shared := self.group_of.keys() & nodes:
            raise ConfigError(f"Two groups of the job share {min(shared)}. Ask for --exclusive.")
        self.group_of |= dict.fromkeys(nodes, group)
        for counts, name in ((self.cpus, "JOB_CPUS_PER_NODE"), (self.tasks, "TASKS_PER_NODE")):
            counts.update(zip(nodes, node_counts(group.setting(f"SLURM_{name}")), strict=False))

    def room(self, node: str) -> int:
        """For how many ranks it has CPUs."""
        return self.cpus[node] // self.group_of[node].threads

    def nodes_of(self, group: Group) -> list[str]:
        return [node for node in self.nodes if self.group_of[node] == group]

    def leave_out(self, dead: Collection[str]) -> None:
        self.nodes = [node for node in self.nodes if node not in dead]
        vars(self).pop("_mpi_plugin", None)  # Its trial has failed for want of them.

    def memory(self, node: str) -> float:
        """The bytes that Slurm lets the job use there."""
        setting = self.group_of[node].setting
        by_cpu = int(setting("SLURM_MEM_PER_CPU", "0")) * self.cpus[node]
        return (int(setting("SLURM_MEM_PER_NODE", "0")) or by_cpu) * 2**20 or float("inf")

    def what_is_left(self) -> tuple[float, list[str]]:
        """Seconds, and nodes. A job that is being ended gives its nodes back, and loses none."""
        words = ask(*self._squeue, "--format=%T %L %D %N")
        if not _RUNNING.match(said := " ".join(words)):
            return seconds_left(words[1]), self.nodes
        lefts, counts, nodes = zip(*_RUNNING.findall(said)[: len(self.groups)], strict=True)
        whole = sum(map(int, counts)) == len(self._given)
        return min(map(seconds_left, lefts)), self.nodes if whole else _hostnames(",".join(nodes))

    def require_steps(self, nodes: Sequence[str]) -> None:
        """Raise `ControllerAway` unless the controller gives a step on these nodes.

        For some seconds after its restart it gives none, though `sinfo` shows nothing amiss.
        """
        trial = self._everywhere(nodes, len(nodes), "--mpi=none", "true")
        with suppress(subprocess.TimeoutExpired):  # A node has died, which is not for it to say.
            said = subprocess.run(trial, input="", capture_output=True, text=True, timeout=_TRIAL)
            slurmctld.require_step(said.stderr)

    def count_requeues(self) -> int:
        """And correct Slurm's variable, which a job inherits from the one that submits it."""
        name = "SLURM_RESTART_COUNT"
        if name in os.environ and ask(*self._squeue, "--Format=restartcnt:10")[0] == "0":
            del os.environ[name]
        return int(os.environ.get(name, "0"))

    def comes_after(self, job: str) -> bool:
        """Whether the job on a broker's card is one that runs no more, or this one's last start."""
        if job == scheduler_job():
            return self.count_requeues() > 0
        number, live = slurmctld.number_here(job), {"RUNNING", "SUSPENDED", "STOPPED"}
        return bool(number) and live.isdisjoint(slurmctld.job_states(number))

    def first_node(self) -> tuple[str, str]:
        """Its state, and the address of its slurmd."""
        fields = f"--nodes={self.nodes[0]}", "--Format=statelong:40,nodeaddr:260,port:10"
        state, host, port = ask("sinfo", "--all", "--noheader", *fields)[:3]
        return state, f"{host}:{port}"

    def holds_first_node(self) -> bool:
        """A job that ends gives each node back once its slurmd has seen the last process go."""
        return self.nodes[0] in _hostnames(ask(*self._squeue, "--format=%N")[0])

    def shows_script(self) -> bool:
        """Whether the first node's slurmd lists the batch step. Some sites' never does.

        sstat exits with 0 even if it got no answer, so only its complaints tell of that.
        """
        step = f"--jobs={os.environ['SLURM_JOB_ID']}.batch"
        answer = call("sstat", "--noheader", "--pidformat", step)
        if answer.stdout.split():
            return True
        if answer.returncode or not all(map(_NO_SUCH_STEP.search, answer.stderr.splitlines())):
            raise GridlinkError(f"sstat failed: {answer.stderr.strip()}")
        return False

    def standing(self) -> Standing:
        fields = "--Format=state:20,batchflag:5,restartcnt:10,requeue:5,reason:40;,exit_code:12"
        said, _, code = " ".join(ask(*self._squeue, fields)).partition(";")
        state, batch, restarts, may_requeue, reason = said.split()[:5]
        return Standing(
            is_batch=batch == "1",
            is_current=restarts == os.environ.get("SLURM_RESTART_COUNT", "0"),
            may_requeue=may_requeue == "1",
            is_running=state == "RUNNING",
            has_failed=state == "COMPLETING" and reason != "None",
            was_signalled=tells_of_signal(code),
        )

    def requeue(self) -> None:
        """Or cancel a batch job that forbids it. One that is ending must have failed."""
        now = self.standing()
        if now.is_batch and now.is_current and (now.is_running or now.has_failed):
            command = ("scontrol", "requeue") if now.may_requeue else ("scancel",)
            ask(*command, self._id, answers=False)

    def has_gpus(self, group: Group, field: str) -> bool:
        said = " ".join(ask(*self._squeue, f"--Format=jobid:20:,tres-per-{field}:200;"))
        return "gpu" in "".join(said.split(";")[group.number : group.number + 1])

    def first_address(self) -> str:
        """By which Slurm reaches the first node, and so can a login node."""
        return ask("sinfo", "--all", "--noheader", f"--nodes={self.nodes[0]}", "--format=%o")[0]

    def steps(self) -> dict[str, str]:
        """Give the name of each step that Slurm lists, by its id."""
        words = ask(*self._squeue, "--steps", "--format=%i %j", answers=False)
        pairs = zip(words[::2], words[1::2], strict=False)
        return {step: name for step, name in pairs if step.rpartition(".")[2].isdecimal()}

    def signal_steps(self, name: str, signal: str, last: bool = False) -> bool:
        """Signal the ranks themselves, without waiting for them. False if there is no such step.

        Slurm lists a step with a lost node until it has noticed the loss. After their `last`
        signal, steps no longer count, so that the next one of that name is not taken for them.
        """
        steps = {step for step, its in self.steps().items() if its == name} - self._written_off
        if steps:
            ask("scancel", "--ctld", f"--signal={signal}", *sorted(steps), answers=False)
        if last:
            self._written_off |= steps
        return bool(steps)

    @cached_property
    def _settings(self) -> str:
        return " ".join(ask("scontrol", "show", "config"))

    def service(
        self,
        nodes: Sequence[str],
        tasks: int,
        module: str,
        *words: str,
        as_one: bool = True,
        name: str = _SERVICE,
    ) -> list[str]:
        """A step of Gridlink's own, which takes no CPUs and is deaf to requests for a checkpoint.

        With `as_one`, a task that fails ends all. Slingshot has three VNIs for a node's steps, and
        TCP needs none.
        """
        return self._everywhere(
            nodes,
            tasks,
            *("--mpi=none", "--whole", "--distribution=cyclic", "--no-kill", "--wait=0"),
            *(["--network=no_vni"] if "switch/hpe_slingshot" in self._settings else []),
            f"--kill-on-bad-exit={as_one:d}",
            *shell('trap "" USR1 USR2; exec "$@"'),
            *("sh", sys.executable, "-P", "-m", module, *words),
            name=name,
        )

    def _everywhere(
        self, nodes: Sequence[str], tasks: int, *words: str, name: str = _SERVICE
    ) -> list[str]:
        """One step, with a part for each group. Its first tasks are on the nodes, in order."""
        parts: list[str] = []
        for group, members in groupby(nodes, self.group_of.__getitem__):
            own = list(members)
            extra = tasks - len(nodes) if own[-1] == nodes[-1] else 0
            parts += [
                *(":", *group.options, *_ANY_STEP, f"--job-name={name}", "--label"),
                *("--overlap", "--overcommit", "--cpu-bind=none"),
                *(f"--nodes={len(own)}", f"--ntasks={len(own) + extra}"),
                *([] if nodes == self._given else [f"--nodelist={','.join(own)}"]),
                *words,
            ]
        return [*self._srun, *parts[1:]]

    def counted_step(
        self,
        component: str,
        command: str,
        ranks: int,
        group: Group,
        patience: int,
        ok: Sequence[int] = (),
    ) -> Task:
        """A step for which Slurm finds free CPUs and GPUs, or fails to within `patience`."""
        nodes = f"--nodes=1-{min(ranks, len(self.nodes_of(group)))}"
        step = [*self._srun, "--exact", nodes, f"--immediate={patience}"]
        return Task(component, None, [*step, *self._ranks(component, command, ranks, group, ok)])

    def launcher_step(self, component: str, command: str, group: Group) -> Task:
        """Every srun is sent to the group, also one that a script or `mpirun` calls."""
        task = launcher_task(component, with_options(command, group) if group.number else command)
        names = "SLURM_JOB_NAME", *(each.variable("SLURM_JOB_NAME") for each in self.groups)
        task.variables = {**task.variables, **dict.fromkeys(names, component)}  # of its steps
        if group.number:
            srun = shlex.join([shutil.which("srun") or "false", *group.options])
            task.scripts = {"srun": f'exec {srun} "$@"'}
            own = {name: group.setting(name) or None for name in _OF_THE_FIRST_GROUP}
            task.variables = {**task.variables, **own}
        return task

    def placed_step(
        self,
        component: str,
        command: str,
        hosts: list[str],
        own_launcher: bool,
        ok: Sequence[int] = (),
    ) -> Task:
        """To any launcher, the job appears to be just `hosts`."""
        counts, group = Counter(hosts), self.group_of[hosts[0]]
        for_hydra = "".join(f"{host}:{count}\n" for host, count in counts.items())
        files = dict.fromkeys(("HYDRA_HOST_FILE", "I_MPI_HYDRA_HOST_FILE"), for_hydra)
        by_srun = not own_launcher or calls_srun(command)
        # Another launcher has srun start one daemon on each node, and that takes the first lines.
        order = hosts if by_srun else [*counts, *(counts - Counter(set(hosts))).elements()]
        files["SLURM_HOSTFILE"] = "".join(f"{host}\n" for host in order)
        unset = *self._clashing, "SLURM_MEM_PER_CPU", group.variable("SLURM_MEM_PER_CPU")
        variables: dict[str, str | None] = dict.fromkeys(unset)
        variables |= {
            **dict.fromkeys(("SLURM_NODELIST", "SLURM_JOB_NODELIST"), ",".join(counts)),
            **dict.fromkeys(("SLURM_NNODES", "SLURM_JOB_NUM_NODES"), str(len(counts))),
            **dict.fromkeys(("SLURM_NTASKS", "SLURM_NPROCS"), str(len(hosts))),
            "SLURM_TASKS_PER_NODE": ",".join(map(str, counts.values())),
            "SLURM_JOB_CPUS_PER_NODE": ",".join(str(self.cpus[host]) for host in counts),
            "SLURM_JOB_NAME": component,
            "SLURM_OVERLAP": "1",
            # Or else Open MPI's ranks on this node are in no step, and get no signal from scancel.
            "OMPI_MCA_ras_base_launch_orted_on_hn": "1",
            "PRTE_MCA_ras_base_launch_orted_on_hn": "1",
        }
        if not own_launcher:
            step = ["srun", "--overlap", *self._ranks(component, command, len(hosts), group, ok)]
            return Task(component, None, step, variables, files)
        if by_srun:
            variables["SLURM_KILL_BAD_EXIT"] = os.environ.get("SLURM_KILL_BAD_EXIT", "1")
            if len(hosts) > 1 and self._mpi_plugin:
                variables["SLURM_MPI_TYPE"] = self._mpi_plugin
        task = self.launcher_step(component, command, group)
        task.variables, task.files = {**task.variables, **variables}, files
        return task

    def _ranks(
        self, component: str, command: str, ranks: int, group: Group, ok: Sequence[int]
    ) -> list[str]:
        """Slurm signals every process. The shell outlives a request for a checkpoint, and on
        SIGTERM it waits for the rank, since its exit would end the step. So would any status but
        0, and the shell therefore gives 0 for those that are `ok`."""
        # Slurm 24.11 refuses this option beside a job's --cpus-per-gpu.
        cpus = [f"--cpus-per-task={group.threads}"] if group.setting("SLURM_CPUS_PER_TASK") else []
        traps = "trap : USR1 USR2; trap 'exit 143' TERM"
        start = f"{traps}; export GRIDLINK_RANK=$SLURM_PROCID {ONE_RANK}=''"
        own = shell(f"{traps}; eval {shlex.quote(command)}")  # Its `exec` must leave ours in place.
        successes = "|".join(map(str, (0, *ok)))
        leave = f"status=$?; case $status in {successes}) exit 0;; esac; exit $status"
        return [
            *(*group.options, *_ANY_STEP, "--kill-on-bad-exit=1", "--wait=0", "--label"),
            *(f"--job-name={component}", f"--ntasks={ranks}", *cpus),
            *([f"--mpi={self._mpi_plugin}"] if ranks > 1 and self._mpi_plugin else []),
            *shell(f"{start}; {shlex.join(own)}; {leave}"),
        ]

    @cached_property
    def _mpi_plugin(self) -> str:
        """PMIx, if nobody has chosen a plugin and it works here.

        With none, each rank of an MPI model is a world of its own. If this one does not suit the
        model's MPI, its `join` says so. Slurm lists plugins that it cannot load, hence the trial.
        """
        if "SLURM_MPI_TYPE" in os.environ or not re.search(_NO_PLUGIN, self._settings):
            return ""
        nodes = self.nodes_of(self.group_of[self.nodes[0]])
        trial = self._everywhere(nodes, len(nodes), "--mpi=pmix", "true")
        answer = subprocess.run(trial, stdin=subprocess.DEVNULL, capture_output=True, text=True)
        slurmctld.require_step(answer.stderr)
        return "" if answer.returncode else "pmix"


def unbind(task: Task) -> None:
    """For a placed step that shares a node. The kernel then balances the ranks over its CPUs."""
    task.variables = {**task.variables, **UNBOUND, "SLURM_WHOLE": "1"}


def has_failed_by_itself(words: str) -> bool:
    """Whether srun tells of a task's own error. For a lost node, its words vary."""
    return any(0 < int(code) <= 128 for code in re.findall(r"Exited with exit code (\d+)", words))


def groups_of(hostlists: Sequence[str]) -> list[list[str]]:
    """Each of Slurm's lists, such as `nid[001-004]`, as its names. A site may have thousands."""
    names = " ".join(_hostnames(",_,".join(hostlists))) if hostlists else ""
    return [group.split() for group in names.split(" _ ")]


def node_counts(text: str) -> list[int]:
    """Slurm's `72(x2),36`. Unlike squeue's count, it leaves out threads that steps may not use."""
    groups = re.findall(r"(\d+)(?:\(x(\d+)\))?", text)
    return [int(count) for count, nodes in groups for _ in range(int(nodes or 1))]


def seconds_left(text: str) -> float:
    """squeue's `[[days-]hours:]minutes:seconds`. Its words, such as UNLIMITED, mean no limit."""
    match = re.fullmatch(r"(?:(?:(\d+)-)?(\d+):)?(\d+):(\d+)", text)
    if not match:
        return float("inf")
    days, hours, minutes, seconds = (int(part or 0) for part in match.groups())
    return ((days * 24 + hours) * 60 + minutes) * 60 + seconds


def tells_of_signal(exit_code: str) -> bool:
    """Old releases of Slurm print the status of wait(2), and new ones `status:signal`."""
    if not (match := re.match(r"\s*(\d+)(?::(\d+))?", exit_code)):
        return False
    status, signal = map(int, match.groups()) if match[2] else divmod(int(match[1]), 256)
    return signal > 0 or status > 128


def _hostnames(nodes: str) -> list[str]:
    return ask("scontrol", "show", "hostnames", nodes)
