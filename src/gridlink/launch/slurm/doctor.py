"""`gridlink doctor`: tries in an allocation what a run will rely on, by the run's own means."""

import os
import resource
import shutil
import socket
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import msgspec
from msgspec import Struct

from gridlink.client.joining.mpi_world import NAME_A_PLUGIN
from gridlink.config.spec import RunSpec
from gridlink.errors import ConfigError, GridlinkError
from gridlink.folder import locks
from gridlink.launch.slurm import networks
from gridlink.launch.slurm.job import Job
from gridlink.launch.tasks import TaskProcess, end
from gridlink.util.durable import write_whole
from gridlink.wire.folder import RunFolder, RunManifest
from gridlink.wire.shared_memory import SharedMemory

_PORT_SECONDS = 10.0
_MPI_SECONDS = 60.0
_SLOW_SYNC, _SLOW_WRITE = 0.5, 0.1
_STREAMS = 16
"""A large node's ranks send their pieces side by side, and one stream fills no fast link."""
_MEMORY = 32 << 20
_NEIGHBOUR_LIMIT = Path("/proc/sys/net/ipv4/neigh/default/gc_thresh3")
_OTHER_NEIGHBOURS = 64
"""Entries for what is no node of the job, such as file servers."""
_WORLD = r"""
#include <mpi.h>
#include <stdio.h>
int main(void) {
    int one = 1, ranks;
    MPI_Init(NULL, NULL);
    MPI_Allreduce(&one, &ranks, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
    printf("a world of %d.\n", ranks);
    return MPI_Finalize();
}
"""


class Finding(Struct):
    topic: str
    text: str
    change: str = ""
    """Empty if all is well."""
    severity: float = 0.0
    """Of the nodes' findings on one topic, the gravest is shown."""


def examine(job: Job, place: Path, port: int) -> Iterator[Finding]:
    """`place` is where the run's folder will be. Nothing is left there."""
    yield _network(job)
    with tempfile.TemporaryDirectory(prefix="gridlink-doctor-", dir=place) as scratch:
        folder = RunFolder(scratch)
        try:
            locks.require_shared_locks(folder)
            with locks.sole_supervisor(folder):
                findings = _ask_nodes(job, folder, port or job.port)
        except ConfigError as error:
            findings = [Finding("locks", "They do not work here.", str(error))]
        yield from findings
        yield from _mpi(job, folder)


def _network(job: Job) -> Finding:
    if len(job.nodes) == 1:
        return Finding("network", "Not tried, since the job has one node.")
    found = networks.survey(job, streams=_STREAMS)
    rates = "; ".join(
        f"{each.interface} is out of {each.unreached_by[0]}'s reach"
        if each.unreached_by
        else f"{each.interface} carries {each.rate / 1e6:,.0f} MB/s in one stream and "
        f"{each.joint_rate / 1e6:,.0f} in {_STREAMS}"
        for each in found
    )
    try:
        return Finding("network", f"{networks.choose(found).interface} will be used: {rates}.")
    except ConfigError:
        return Finding("network", f"{rates}.", "Ask your site to allow TCP between a job's nodes.")


def _ask_nodes(job: Job, folder: RunFolder, port: int) -> list[Finding]:
    files = 1024 + 9 * max(job.cpus.values()) + 8 * len(job.nodes)
    words = str(folder.path), job.first_address(), str(port), str(files)
    step = job.service(job.nodes, len(job.nodes), __name__, *words)
    answer = subprocess.run(step, stdin=subprocess.DEVNULL, capture_output=True, text=True)
    if answer.returncode:
        raise GridlinkError(
            f"Gridlink could not start on the job's nodes:\n{answer.stderr[-2000:]}"
        )
    topics: dict[str, list[Finding]] = {}
    for line in answer.stdout.splitlines():
        if (text := line.partition(": ")[2]).startswith('{"topic"'):
            finding = msgspec.json.decode(text, type=Finding)
            topics.setdefault(finding.topic, []).append(finding)
    return [max(each, key=lambda f: (bool(f.change), f.severity)) for each in topics.values()]


def _mpi(job: Job, folder: RunFolder) -> Iterator[Finding]:
    if not shutil.which("mpicc"):
        yield Finding("MPI", "Not tried, since no mpicc is on PATH. Load your models' MPI first.")
        return
    folder.create(RunManifest(run=RunSpec(components={})))
    (folder.path / "world.c").write_text(_WORLD)
    build = subprocess.run(
        ["mpicc", "-o", "world", "world.c"], cwd=folder.path, capture_output=True, text=True
    )
    if build.returncode:
        yield Finding("MPI", f"mpicc failed: {build.stderr.strip()}", "Load your models' MPI.")
        return
    nodes = job.nodes_of(job.groups[0])
    hosts = nodes if nodes[1:] else nodes * min(2, job.cpus[nodes[0]])
    one_world = f"makes one world of {len(hosts)} ranks."

    def fault(command: str, plugin: str = "") -> str:
        task = job.placed_step("doctor", command, hosts, own_launcher=command != "./world")
        task.argv = [word for word in task.argv if not (plugin and word.startswith("--mpi="))]
        task.variables = {**task.variables, **({"SLURM_MPI_TYPE": plugin} if plugin else {})}
        life, deadline = TaskProcess(task, folder, folder.path), time.monotonic() + _MPI_SECONDS
        while life.status() is None and time.monotonic() < deadline:
            time.sleep(0.05)
        end([life])
        if (words := life.last_words()).count(f"a world of {len(hosts)}.") == len(hosts):
            return ""
        return "leaves each rank alone." if "a world of 1." in words else f"fails:\n{words[:600]}"

    if why := fault("./world"):
        works = next((name for name in ("pmi2", "pmix") if not fault("./world", name)), "")
        change = f"export SLURM_MPI_TYPE={works}" if works else NAME_A_PLUGIN
        change += ", or begin the commands with your MPI's launcher."
        yield Finding("srun", f"A command without a launcher {why}", change)
    else:
        yield Finding("srun", f"A command without a launcher {one_world}")
    if shutil.which("mpirun"):
        why = fault(f"mpirun -n {len(hosts)} ./world")
        change = "Leave mpirun out of the commands, or load the one that belongs to mpicc."
        yield Finding("mpirun", f"It {why or one_world}", change if why else "")


def _port(host: str, port: int) -> Finding:
    """The others dial the first node as they would its broker."""
    node, deadline = socket.gethostname(), time.monotonic() + _PORT_SECONDS
    change = "Give `run` another with --port."
    if os.environ["SLURM_PROCID"] == "0":
        try:
            listener = socket.create_server(("", port), backlog=4096)
        except OSError as error:
            why = os.strerror(error.errno or 0)
            return Finding("port", f"{node} cannot listen on {port}: {why}.", change, 1)
        with listener, suppress(TimeoutError):
            listener.settimeout(_PORT_SECONDS)
            for _ in range(int(os.environ["SLURM_NTASKS"]) - 1):
                listener.accept()[0].close()
    else:
        while True:
            with suppress(OSError), socket.create_connection((host, port), _PORT_SECONDS):
                break
            if time.monotonic() > deadline:
                return Finding("port", f"{node} cannot reach {host}:{port}.", change)
            time.sleep(0.1)
    return Finding("port", f"Every node reaches {host}:{port}.")


def _disk(folder: RunFolder) -> Iterator[Finding]:
    node = socket.gethostname()
    elsewhere = "Give --dir a folder on Lustre mounted with `flock`, on GPFS, or on NFS with locks."
    if not (folder.path / "run.lock").exists():
        yield Finding("locks", f"{node} does not see the folder.", elsewhere)
        return
    seen = False
    with suppress(ConfigError):
        seen = locks.supervised(folder)
    if seen:
        yield Finding("locks", "Every node sees the others' locks.")
    else:
        yield Finding("locks", f"{node} does not see another node's lock.", elsewhere)
    times = []
    for _ in range(5):
        began = time.monotonic()
        try:
            write_whole(folder.path / f"{node}.sync", bytes(1 << 16))
        except OSError as error:
            yield Finding("sync", f"{node} cannot write: {error.strerror}.", elsewhere)
            return
        times.append(time.monotonic() - began)
    took = statistics.median(times)
    text = f"A synced file takes {took * 1e3:.1f} ms on {node}, the slowest node."
    change = "Each checkpoint waits for several. Give --dir a folder on a faster file system."
    yield Finding("sync", text, change if took > _SLOW_SYNC else "", took)
    try:
        took = _time_unsynced_writes(folder.path / f"{node}.puts")
    except OSError as error:
        yield Finding("puts", f"{node} cannot write: {error.strerror}.", elsewhere)
        return
    text = f"Writing 1 MiB without a sync takes {took * 1e3:.1f} ms on {node}, the slowest node."
    change = "Each put waits for two such writes. Give --dir a folder on a faster file system."
    yield Finding("puts", text, change if took > _SLOW_WRITE else "", took)


def _time_unsynced_writes(path: Path) -> float:
    """As a holder logs puts. The look at the file's status may flush it, on NFS."""
    times, piece = [], bytes(1 << 20)
    with path.open("wb", buffering=0) as file:
        for _ in range(9):
            began = time.monotonic()
            file.write(piece)
            os.fstat(file.fileno())
            times.append(time.monotonic() - began)
    path.unlink()
    return statistics.median(times)


def _shared_memory() -> Finding:
    try:
        memory = SharedMemory.create()
        memory.grow(_MEMORY)
        memory.view(0, _MEMORY)[:] = 1
    except OSError as error:
        text = f"{socket.gethostname()} cannot make any: {error.strerror}."
        return Finding("shared memory", text, "Raise `ulimit -f` and `ulimit -v` before sbatch.")
    return Finding("shared memory", "Every node has it.")


def _limits(files: int) -> Finding:
    """A broker raises its own limit on files as far as it may. Shared memory counts as a file."""
    least = {
        "-Hn": (resource.getrlimit(resource.RLIMIT_NOFILE)[1], files),
        "-f": (resource.getrlimit(resource.RLIMIT_FSIZE)[0], 2 << 30),
        "-v": (resource.getrlimit(resource.RLIMIT_AS)[0], 8 << 30),
    }
    for flag, (limit, needed) in least.items():
        if limit != resource.RLIM_INFINITY and limit < needed:
            unit = 1 if flag == "-Hn" else 1024
            text = f"`ulimit {flag}` is {limit // unit} on {socket.gethostname()}."
            return Finding("limits", text, f"Raise it to {needed // unit}, or ask your site to.")
    return Finding("limits", "Open files, file size and address space suffice.")


def _neighbours(nodes: int) -> Iterator[Finding]:
    """The first node talks to all the others. Linux drops packets to those that do not fit."""
    with suppress(OSError):  # A container does not show the limit.
        most = int(_NEIGHBOUR_LIMIT.read_text()) - _OTHER_NEIGHBOURS
        text = f"The ARP table of {socket.gethostname()} has room for a job of {most:,} nodes."
        change = f"Ask your site to raise net.ipv4.neigh.default.gc_thresh3 to {2 * nodes}."
        yield Finding("neighbours", text, change if nodes > most else "", -most)


if __name__ == "__main__":
    path, first_node, seed_port, open_files = sys.argv[1:]
    port_finding = _port(first_node, int(seed_port))
    findings = port_finding, *_disk(RunFolder(path)), _shared_memory(), _limits(int(open_files))
    for each in *findings, *_neighbours(int(os.environ["SLURM_NTASKS"])):
        print(msgspec.json.encode(each).decode())
