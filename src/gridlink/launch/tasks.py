"""The processes of components: their environment, and how they start and end."""

import locale
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import weakref
from collections.abc import Collection, Mapping
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path

from gridlink.client.net.discovery import ONE_RANK, RANK_VARIABLES, STARTED_BY, launcher_ranks
from gridlink.config.members import MEMBER, member_of, written_name
from gridlink.config.spec import ComponentSpec
from gridlink.launch import mpi_ranks
from gridlink.launch.commands import starts
from gridlink.launch.strays import START, Strays, kill_orphans, new_start
from gridlink.upgrade import EARLIER_GRIDS
from gridlink.util.logs import open_log, tail
from gridlink.wire.folder import RunFolder
from gridlink.wire.job import TaskKey, task_name

GRACE = 10.0
"""Seconds from SIGTERM to SIGKILL."""
_FIRST_WORDS = 1 << 20
_MOST_OUTPUT = 4 << 20
_MPI_FOLDERS = ("OMPI_MCA_orte_tmpdir_base", "PRTE_MCA_prte_tmpdir_base")
UNBOUND = {
    "SLURM_CPU_BIND": "none",
    "OMPI_MCA_hwloc_base_binding_policy": "none",
    "PRTE_MCA_hwloc_default_binding_policy": "none",
    "HYDRA_BINDING": "none",
    "I_MPI_PIN": "0",
}
"""Two launchers on one node would both bind from its first core."""


@dataclass(eq=False)
class Task:
    """One rank, or a launcher that starts all of a component's ranks."""

    component: str
    rank: int | None
    argv: list[str]
    variables: Mapping[str, str | None] = field(default_factory=dict)
    """None removes one."""
    files: Mapping[str, str] = field(default_factory=dict)
    """More variables, each of which names a file with this text."""
    scripts: Mapping[str, str] = field(default_factory=dict)
    """Shell scripts by name, which come first on its PATH."""
    doomed: bool = False
    """Its present life has lost a node, and its launcher would wait for that node to answer."""

    @property
    def key(self) -> TaskKey:
        return self.component, self.rank

    def __str__(self) -> str:
        return task_name(self.key)


def shell(command: str) -> list[str]:
    return ["/bin/sh", "-c", command]


def tasks_of(component: str, spec: ComponentSpec) -> list[Task]:
    if starts(spec) == "one rank":
        return [Task(component, rank, shell(spec.command)) for rank in range(spec.ranks)]
    return [launcher_task(component, spec.command)]


def launcher_task(component: str, command: str) -> Task:
    """An enclosing job's rank variables would make a command that starts no ranks look like one.

    Its srun must pass the environment on, even in a job that was submitted with --export=NONE.
    """
    exports = dict.fromkeys(("SLURM_EXPORT_ENV", "SRUN_EXPORT_ENV"), "ALL")
    return Task(component, None, shell(command), dict.fromkeys(RANK_VARIABLES) | exports)


def environment(folder: RunFolder) -> dict[str, str]:
    """Ours, with one thread a rank unless it says otherwise, and this Python within reach."""
    variables = {"OMP_NUM_THREADS": "1", "PYTHONUNBUFFERED": "1", **os.environ}
    for name in ("OPENBLAS_NUM_THREADS", "MKL_NUM_THREADS"):
        variables.setdefault(name, variables["OMP_NUM_THREADS"])
    path, ours = os.get_exec_path(), os.path.dirname(sys.executable)
    variables["PATH"] = os.pathsep.join(path if ours in path else [ours, *path])
    variables["GRIDLINK_RUN"] = str(folder.path)
    variables[STARTED_BY] = f"{folder.run_id()}:{folder.path}"
    if folder.manifest().has_unchecked_grids:
        variables[EARLIER_GRIDS] = "1"
    for name in ("GRIDLINK_RANK", "GRIDLINK_BROKER", MEMBER, ONE_RANK):
        variables.pop(name, None)
    return variables


def changed(variables: Mapping[str, str], changes: Mapping[str, str | None]) -> dict[str, str]:
    return {name: value for name, value in {**variables, **changes}.items() if value is not None}


class TaskProcess:
    """One start of a task, as a process group of its own that writes to the task's log.

    It stays in our session. Where Linux shares the CPU by session, busy ranks then take at most
    half of it from the broker, however many they are.
    """

    def __init__(
        self, task: Task, folder: RunFolder, cwd: Path | None, env: Mapping[str, str] | None = None
    ) -> None:
        self.task = task
        self.log = folder.log_file(f"{task.component}.{'all' if task.rank is None else task.rank}")
        self.start_id = new_start()
        who = {"GRIDLINK_COMPONENT": written_name(task.component), START: self.start_id}
        if (member := member_of(task.component)) is not None:
            who[MEMBER] = str(member)
        if task.rank is not None:
            who["GRIDLINK_RANK"] = str(task.rank)
            who[ONE_RANK] = " ".join(launcher_ranks())
        task.doomed = False
        variables = changed({**environment(folder), **(env or {}), **who}, task.variables)
        if task.rank is None:
            variables = dict.fromkeys(_MPI_FOLDERS, self._own_folder()) | variables
        with open(open_log(self.log), "ab") as output:
            for name, text in task.files.items():
                (path := self.log.with_suffix(f".{name.lower()}")).write_text(text)
                variables[name] = str(path)
            for name, text in task.scripts.items():
                (path := self.log.with_suffix(".bin")).mkdir(0o700, exist_ok=True)
                (path / name).write_text(f"#!/bin/sh\n{text}\n")
                (path / name).chmod(0o700)
                variables["PATH"] = f"{path}{os.pathsep}{variables['PATH']}"
            self._start = self._echoed = output.tell()
            self._process = subprocess.Popen(
                task.argv,
                stdin=subprocess.DEVNULL,
                stdout=output,
                stderr=output,
                cwd=cwd,
                env=variables,
                process_group=0,
            )
        self._gone, self._first_words = False, 0

    def _own_folder(self) -> str:
        """Two of Open MPI's launchers that start together race for one temporary folder.

        Open MPI empties it, so its name is one that no other user can foresee.
        """
        path = tempfile.mkdtemp(prefix="gridlink-")
        weakref.finalize(self, shutil.rmtree, path, ignore_errors=True)
        return path

    def status(self) -> int | None:
        return self._process.poll()

    @property
    def group(self) -> int:
        return self._process.pid

    def signal(self, number: int) -> bool:
        """False once the group is empty. Its id may then be reused, so it is never tried again."""
        self.status()
        if not self._gone:
            try:
                os.killpg(self._process.pid, number)
            except ProcessLookupError:
                self._gone = True
        return not self._gone

    def kill(self) -> None:
        self.signal(signal.SIGKILL)
        self._process.wait()
        self._gone = True

    def last_words(self) -> str:
        return tail(self.log, self._start, lines=200)

    def output(self) -> str:
        """Enough of its end to hold an error, and all that its ranks wrote as they left."""
        return tail(self.log, self._start, lines=_MOST_OUTPUT, size=_MOST_OUTPUT)

    def first_words(self) -> bytes:
        """The beginning of its output. It is empty if that has not grown since the last call."""
        with suppress(OSError):
            size = min(self.log.stat().st_size - self._start, _FIRST_WORDS)
            if size > self._first_words:
                with open(self.log, "rb") as file:
                    file.seek(self._start)
                    self._first_words = len(text := file.read(size))
                return text
        return b""

    def new_lines(self) -> list[str]:
        """The whole lines that it has written since the last call."""
        text = b""
        with suppress(OSError), open(self.log, "rb") as file:
            file.seek(self._echoed)
            text = file.read()
        if not self._gone:
            text = text[: max(text.rfind(b"\n"), text.rfind(b"\r")) + 1]
        self._echoed += len(text)
        return text.decode(locale.getpreferredencoding(False), "replace").splitlines()


def end(lives: Collection[TaskProcess], told: Collection[Task] = ()) -> None:
    """The ranks of the tasks that are `told` have had their SIGTERM in another way."""
    strays = Strays({life.group: life.task.rank is None for life in lives if life.signal(0)})
    launchers = (life for life in lives if life.task.rank is None and life.task not in told)
    ranks = mpi_ranks.find([life.start_id for life in launchers], whole=True)
    for life in lives:
        if life.start_id in ranks:
            mpi_ranks.terminate(ranks[life.start_id], life.group)
        elif life.task not in told:
            life.signal(signal.SIGTERM)
        life.signal(signal.SIGCONT)
    deadline = time.monotonic() + GRACE
    awaited = [life for life in lives if not life.task.doomed]
    while time.monotonic() < deadline:
        strays_left = strays.terminate({life.group for life in awaited})
        if not ([life for life in awaited if life.signal(0)] or strays_left):
            break
        time.sleep(0.02)
    strays.kill()
    for life in lives:
        life.kill()
    kill_orphans({life.start_id for life in lives})
