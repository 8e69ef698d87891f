"""The machines of a chaos run: their brokers, ranks and disks, and what is known of them."""

import os
import secrets
import shutil
import signal
import subprocess
import sys
import time
from contextlib import closing, suppress
from functools import partial
from itertools import product
from pathlib import Path

import psutil

import gridlink
from gridlink.broker.planning import plan_loader
from gridlink.broker.planning.plan_job import PlanRequest
from gridlink.client import admin
from gridlink.cluster.store.embedded_etcd.credentials import seed_login
from gridlink.cluster.store.embedded_etcd.seat import read_note
from gridlink.cluster.store.etcd_http import Gateway
from gridlink.cluster.store.interface import StoreUnavailable
from gridlink.config.runfile import load
from gridlink.launch.local import ONE_THREAD, broker_names, is_alive, local_manifest
from gridlink.launch.strays import send
from gridlink.util.durable import write_whole
from gridlink.util.orphans import die_with
from gridlink.wire.folder import RunFolder
from tests.chaos import fortran, record
from tests.chaos.disks import Disk
from tests.chaos.network import Network, address

PATIENCE = 120
"""Seconds before a wait is called a hang. It is no speed limit."""
SEEDS = range(3)
PORT = 7700


class Breakdown(Exception):
    """The run hangs, or a process ended that should not have."""


class Cluster:
    def __init__(self, workload, path: Path, namespaces, own_disks):
        self.workload, self.path, self.records = workload, path, path / "records"
        self.machines = range(workload.machines)
        self.names = broker_names(workload.machines)
        self.where = {rank: m for m in self.machines for rank in workload.share(m)}
        self.power_cuts = self.layout = 0
        self.brokers = {}
        """Those that should be running."""
        self.voters = list(SEEDS)
        """As `three_vote` last found them. A drain moves a seat."""
        self._supervisors = {machine: [] for machine in self.machines}
        self._log_starts = {}
        workload.save(self.records)
        if any(component.fortran for component in workload.components.values()):
            fortran.build(self.records)
        (path / "logs").mkdir()
        self.network = Network(self.names) if namespaces else None
        self.folders = [RunFolder(path / (n if namespaces else "run")) for n in self.names]
        self.disks = {m: Disk(self.folders[m].path) for m in self.machines if own_disks}
        if namespaces:
            write_whole(path / "token", secrets.token_hex(32).encode())
        else:
            run, folder = load(self.records / "run.toml"), self.folders[0]
            folder.create(local_manifest(run, folder, workload.machines, simulate_machines=True))

    def close(self):
        self.kill(*self.machines)
        for disk in self.disks.values():
            disk.unmount()
        if self.network:
            self.network.close()

    def disk(self, machine):
        return self.folders[machine].data_dir(self.names[machine])

    def log(self, machine):
        return self.path / "logs" / f"{self.names[machine]}.log"

    def start_brokers(self, *machines):
        self.launch_brokers(*machines)
        self.await_brokers(*machines)

    def launch_brokers(self, *machines):
        for machine in machines:
            self.log(machine).touch()
            self._log_starts[machine] = self.log(machine).stat().st_size
            self.brokers[machine] = self.start_broker(machine, self.folders[machine].path)

    def await_brokers(self, *machines):
        self.wait("brokers to listen", lambda: all(map(self._listens, machines)))

    def start_broker(self, machine, folder, log=None):
        """Unless it is put among `brokers`, nothing waits for it or ends it."""
        name = self.names[machine]
        words = ["gridlink", "broker", self.records / "run.toml", "--dir", folder]
        words += ["--name", name, "--machine", name]
        if self.network:
            seeds = ",".join(f"{address(seed)}:{PORT}" for seed in SEEDS)
            words += ["--seeds", seeds, "--token-file", self.path / "token"]
            words += ["--listen", address(machine)]
        return self._start(machine, words, log or self.log(machine))

    def start_ranks(self, machine, ranks=None):
        """By default, those that were last on the machine."""
        ranks = ranks or [rank for rank, place in self.where.items() if place == machine]
        self.where.update(dict.fromkeys(ranks, machine))
        words = ["tests.chaos.machine", self.records, self.folders[machine].path]
        words += [*(f"{name}:{rank}" for name, rank in ranks), f"--power-cuts={self.power_cuts}"]
        words.append(f"--layout={self.layout}")
        log = self.path / "logs" / f"{self.names[machine]}-ranks.log"
        self._supervisors[machine].append(self._start(machine, words, log))

    def start_all(self):
        self.start_brokers(*self.machines)
        for machine in self.machines:
            self.start_ranks(machine)

    def processes(self, *machines, ranks=True):
        """The brokers, then the supervisors, then the etcd members and ranks in their sessions."""
        roots = [self.brokers[machine] for machine in machines if machine in self.brokers]
        roots += [root for machine in machines for root in self._supervisors[machine] if ranks]
        found = [root for root in roots if root.poll() is None]
        sessions = {root.pid for root in found}
        for pid in set(psutil.pids()) - sessions:
            with suppress(ProcessLookupError, psutil.NoSuchProcess):
                if os.getsid(pid) in sessions:
                    found.append(psutil.Process(pid))
        return found

    def kill(self, *machines, ranks=True, has_power=False):
        """With the ranks, it is a loss of power by default. None sees another's end."""
        crashed = machines if ranks and not has_power else ()
        doomed = self.processes(*machines, ranks=ranks)
        send(doomed, signal.SIGSTOP)
        disks = [self.disks[machine] for machine in crashed if self.disks]
        for disk in disks:
            disk.lose_power()
        send(doomed, signal.SIGKILL)
        for machine in machines:
            self.brokers.pop(machine, None)
        while any(map(is_alive, doomed)):
            time.sleep(0.005)
        for disk in disks:
            self.wait("a disk to be free", disk.unmount)
            disk.mount()
        for machine in () if self.disks else crashed:  # These files are never synced.
            for path in self.disk(machine).rglob("*.puts"):
                path.unlink()

    def copy_disk(self, machine):
        """As a snapshot does. `restore_disk` goes back to it."""
        processes, copy = self.processes(machine, ranks=False), self.path / f"old-disk-{machine}"
        shutil.rmtree(copy, ignore_errors=True)
        send(processes, signal.SIGSTOP)
        subprocess.run(["cp", "-a", self.disk(machine), copy], stderr=subprocess.DEVNULL)
        send(processes, signal.SIGCONT)

    def restore_disk(self, machine):
        shutil.rmtree(self.disk(machine))
        subprocess.run(["cp", "-a", self.path / f"old-disk-{machine}", self.disk(machine)])

    def progress(self):
        return {rank: record.read_progress(self.records, *rank) for rank in self.where}

    def furthest(self):
        """The step of the foremost rank among the models that are coupled both ways."""
        models = [name for name, c in self.workload.components.items() if c.produces and c.inputs]
        return max(p.step for (name, _), p in self.progress().items() if name in models)

    def rank_processes(self, *ranks):
        """Of those that have joined."""
        found = (record.read_progress(self.records, *rank) for rank in ranks)
        pids = {progress.pid for progress in found if progress.joined}
        return [process for process in self.processes(*self.machines) if process.pid in pids]

    def ranks_running(self):
        return any(s.poll() is None for found in self._supervisors.values() for s in found)

    def status(self):
        with suppress(gridlink.Timeout):
            return admin.status(self.folders[min(self.brokers, default=0)], timeout=3)
        return None

    def coordinator(self):
        status = self.wait("a coordinator", self.status)
        return next(self.names.index(b.name) for b in status.brokers if b.coordinator)

    def etcd_leader(self):
        def leader():
            for seed in self.voters:
                with suppress(StoreUnavailable):
                    found = self._ask_etcd(seed, "status")
                    if found.get("leader") == found["header"]["member_id"]:
                        return [seed]
            return None

        if not self.network:
            return self.coordinator()
        return self.wait("etcd to have a leader", leader)[0]

    def make_etcd_leader(self, seed):
        def leads():
            with suppress(StoreUnavailable):
                member = self._ask_etcd(seed, "status")["header"]["member_id"]
                self._ask_etcd(self.etcd_leader(), "transfer-leadership", targetID=member)
            return self.etcd_leader() == seed

        if self.network:
            self.wait("etcd to change its leader", leads)

    def has_moved_seats(self):
        return any((note := read_note(self.disk(m))) and note.seating.number for m in self.machines)

    def three_vote(self):
        if not self.network:
            return True
        status = self.status()
        seated = [b.name for b in status.brokers if b.votes and b.state == "up"] if status else []
        found = sorted(map(self.names.index, seated))
        if is_whole := len(found) == len(SEEDS) and all(map(self._etcd_serves, found)):
            self.voters = found
        return is_whole

    def _etcd_serves(self, seed):
        lines = self.log(seed).read_bytes()[self._log_starts[seed] :].splitlines()
        states = [line for line in lines if b".member: etcd member:" in line]
        return bool(states) and states[-1].endswith(b"serving")

    def seeds_vote(self):
        status = self.status()
        return status is not None and all(broker.votes is not False for broker in status.brokers)

    def has_two_copies(self):
        """Whether the coordinator says that every rank's data is on two running brokers."""
        status = self.status()
        if status is None:
            return False
        running = {(self.names[machine], broker.pid) for machine, broker in self.brokers.items()}
        serving = {(broker.name, broker.pid) for broker in status.brokers if broker.state == "up"}
        return serving == running and all(len(set(rank.holders)) == 2 for rank in status.ranks)

    def stored(self):
        memory = sum(broker.memory_bytes for broker in self.wait("a status", self.status).brokers)
        disk = 0
        patterns = product(self.machines, ("*.shard", "*.puts"))
        for path in (path for m, pattern in patterns for path in self.disk(m).glob(pattern)):
            with suppress(FileNotFoundError):
                disk += path.stat().st_size
        return memory, disk

    def sums_taken(self):
        """The inputs whose schedules have regrid workers, and those with running totals."""
        folder, offloaded, begun = self.folders[0], set(), set()
        view = admin.browse(folder, PATIENCE)
        for key, coupling in view.couplings.items():
            bodies = admin._inspect(folder, view, coupling.consumer, "schedule", key, PATIENCE)
            for plan in (
                plan_loader.load(PlanRequest(coupling, ""), body.data) for body in bodies or ()
            ):
                if plan.assignments:
                    offloaded.add(key)
                elif plan.schedule.begun:
                    begun.add(key)
        return sorted(offloaded), sorted(begun)

    def wait(self, what, condition, seconds=PATIENCE):
        deadline = time.monotonic() + seconds
        while not (value := condition()):
            for machine, broker in self.brokers.items():
                if broker.poll() is not None:
                    name = self.names[machine]
                    raise Breakdown(f"broker {name} ended by itself with status {broker.poll()}")
            if time.monotonic() > deadline:
                raise Breakdown(f"a hang: waited {seconds} s for {what}")
            time.sleep(0.05)
        return value

    def _ask_etcd(self, seed, method, **request):
        login = seed_login(self.disk(seed) / "etcd")
        port = self.folders[seed].card(self.names[seed]).voter.port
        with closing(Gateway([f"https://{address(seed)}:{port}"], login)) as gateway:
            return gateway.call(f"maintenance/{method}", request)

    def _listens(self, machine):
        card = self.folders[machine].card(self.names[machine])
        return card and card.pid == self.brokers[machine].pid

    def _start(self, machine, words, log):
        own = {"GRIDLINK_BROKER": self.names[machine]} | self.workload.environment
        with open(log, "ab") as file:
            return psutil.Popen(
                [*(self.network.enter(machine) if self.network else ()), sys.executable, "-m"]
                + [str(word) for word in words],
                cwd=Path(__file__).parents[2],
                env=os.environ | ONE_THREAD | own,
                stdin=subprocess.DEVNULL,
                stdout=file,
                stderr=file,
                start_new_session=True,
                preexec_fn=partial(die_with, os.getpid()),
            )
