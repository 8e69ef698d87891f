"""A run inside a Slurm allocation: a broker on each node, and a job step for each component.

The nodes share the run folder. The first node's broker is the only seed, with its store in SQLite:
that node runs the batch script, so the job would not outlive it whatever we replicated. Any other
node's ranks and brokers move to a spare, long before Slurm notices the loss.
"""

import logging
import os
import re
import secrets
import signal
import subprocess
import threading
import time
from collections.abc import Collection, Sequence
from contextlib import suppress
from math import inf
from queue import SimpleQueue

import msgspec

from gridlink.client import admin
from gridlink.config.spec import RunSpec
from gridlink.errors import ConfigError, GridlinkError, NotSaved, Timeout
from gridlink.launch import local, locks
from gridlink.launch.broker_config import LOOPBACK
from gridlink.launch.commands import calls_srun, starts
from gridlink.launch.crash_report import Crash, RunFailed
from gridlink.launch.launcher import Launcher
from gridlink.launch.per_machine import parse_share
from gridlink.launch.redecompose.export import carry_over, drop_taken
from gridlink.launch.resume import begin_job, refuse_memory_only, resumed
from gridlink.launch.slurm import networks
from gridlink.launch.slurm import node as slurm_node
from gridlink.launch.slurm.job import Job
from gridlink.launch.slurm.steps import ComponentSteps, refuse_known_causes
from gridlink.launch.tasks import Task
from gridlink.util.logs import open_log, tail
from gridlink.wire.folder import BrokerInfo, RunFolder, RunManifest

log = logging.getLogger(__name__)

STOP_BEFORE = 180.0
ASK_EVERY = 30.0
_LISTEN_SECONDS = 0.25
_PARTING_SECONDS = 2.0
_SQUEUE_REST = 5.0
"""Before a controller that has failed to answer is asked again."""
_RESTART_SECONDS = 3.0
"""In which a broker that has crashed is back, if its node is."""
_FAILED_TASK = re.compile(r"srun: error: \S+: tasks? (\d+)[\d,-]*: ")
"""srun tells of a task's end only in words. This gives the first of those that it names."""


class Allocation(Launcher):
    stagger = 0.25
    """The slurmd of Slurm 22.05 can crash when two steps start on its node at once."""

    def __init__(
        self,
        run: RunSpec,
        folder: RunFolder,
        stop_before: float | None = None,
        port: int = 0,
        redecompose: bool = False,
        spares: int = 0,
        network: str = "",
    ) -> None:
        super().__init__(run, folder)
        self._redecompose, self._network = redecompose, network
        self._job = Job()
        self._port = port or self._job.port
        self._log = folder.log_file("srun.brokers")
        self._lost: set[str] = set()
        self._silent: SimpleQueue[str] = SimpleQueue()
        self._unreplaced: dict[str, float] = {}
        """The lost nodes that no spare could replace, and when each is given up."""
        self._idle: set[str] = set()
        """The lost nodes that ran no ranks. One that is back can be a spare."""
        self._down_since: dict[str, float] = {}
        """The nodes whose brokers were down at a crash. The coordinator offers none to a spare
        while it may have a shard's only copy."""
        self._leaving = False
        """Whether the job ends early for a lost node."""
        self._struck: set[str] = set()
        self._sruns: list[subprocess.Popen[bytes]] = []
        self._stopping = threading.Event()
        self._ending: list[BrokerInfo] = []
        seconds = self._ask_what_is_left()
        self._stop_before = min(STOP_BEFORE, seconds / 2) if stop_before is None else stop_before
        if self._stop_before >= seconds:
            raise ConfigError(
                f"The job has {seconds:.0f} s left, which is less than --stop-before."
            )
        self._steps = ComponentSteps(run, self._job, spares)

    def tasks(self) -> list[Task]:
        return list(self._steps.tasks.values())

    def check_first_start(self, crash: Crash) -> None:
        super().check_first_start(crash)
        refuse_known_causes(crash)

    def start(self) -> None:
        if threading.current_thread() is threading.main_thread():
            for number in (signal.SIGUSR1, signal.SIGUSR2):  # `scancel --full` sends them here too.
                signal.signal(number, lambda *_: None)
        nodes, interrupted = self._job.nodes, False
        with locks.turn(self.folder):
            names = self._prepare_folder()
            self._homes = {index: nodes[index % len(nodes)] for index in range(len(names))}
            stale = set(self.folder.cards())
            self._log_start = self._log.stat().st_size if self._log.exists() else 0
            self._start_brokers(nodes, len(names), self._orders)
            try:
                local.await_brokers(self.folder, names, stale, self._check)
            except KeyboardInterrupt:
                interrupted = True
            except BaseException:
                self._end_steps()
                raise
        if interrupted:  # The coordinator may have opened the shards, and only `down` closes them.
            with suppress(GridlinkError, OSError):
                self.stop(failed=False)
            raise KeyboardInterrupt
        admin.forget_status(self.folder)
        log.info("%d brokers serve on %s.", len(names), os.environ["SLURM_JOB_NODELIST"])
        threading.Thread(target=self._listen_for_losses, name="losses", daemon=True).start()

    def watch(self) -> None:
        """Each node restarts its own broker. One that cannot is lost, unless it is the first."""
        if self._sruns[0].poll() or "0" in _FAILED_TASK.findall(self._words()):
            raise self._step_failed()

    def announce_restart(self, component: str, whole: bool = False) -> None:
        """It may have died with a node, and must not start there again."""
        with suppress(GridlinkError):
            self._ask_what_is_left()
        self._note_down_nodes()

    @property
    def _via(self) -> BrokerInfo | None:
        """The only seed. When the job is cancelled, its end shows at once that nobody listens."""
        card = self.folder.card("b0")  # A login node may not reach it by its own address.
        return card and msgspec.structs.replace(card, address=self.folder.manifest().outer_seed)

    def look_for_losses(self) -> None:
        """srun gives 0 for a step whose tasks were all on a node that failed."""
        try:
            self._ask_what_is_left()
        except GridlinkError as error:
            time.sleep(_SQUEUE_REST)
            raise Timeout(str(error)) from None

    def ask_to_end(self, tasks: Collection[Task]) -> list[Task]:
        """srun answers a SIGTERM of its own by killing its step."""
        told = []
        for task in tasks:
            spec = self.run.components[task.component]
            if not task.doomed and (starts(spec) == "one rank" or calls_srun(spec.command)):
                with suppress(GridlinkError):
                    if self._job.signal_steps(task.component, "TERM"):
                        told.append(task)
        return told

    def restarted_elsewhere(self) -> list[str]:
        self._replace_lost_nodes()
        struck, self._struck = sorted(self._struck), set()
        return struck

    def why_leave(self, failing: bool = False) -> str:
        if failing or time.monotonic() - self._asked_at > ASK_EVERY:  # The limit can be moved.
            with suppress(GridlinkError):
                self._ask_what_is_left()
                self._unreplaced |= dict.fromkeys(self._awaited_nodes(), -inf)
        self._replace_lost_nodes()
        for node, deadline in list(self._unreplaced.items()):
            due = failing or time.monotonic() > deadline
            if node in self._removed or (due and not self._is_back(node)):
                self._leaving = True
                return f"since the job has lost a node, {node}, that no spare can replace"
        if node := self._long_down(_RESTART_SECONDS if failing else self.run.lost, failing):
            self._leaving = True
            return f"since the job has lost a node, {node}, whose broker has not been replaced"
        if failing:
            return ""
        late = time.monotonic() > self._end - self._stop_before
        return "near the wall-time limit" if late else ""

    def stop(self, failed: bool) -> None:
        self._stopping.set()
        try:
            try:
                local.down_own_job(self.folder)
            finally:
                is_own = not self.folder.resumed_file.exists()
                if is_own and not local.await_writers(self.folder, self._any_broker_runs):
                    log.warning("Cancelling the brokers' step, which did not end by itself.")
            with locks.turn(self.folder):
                drop_taken(self.folder)
        except NotSaved as error:
            if not self._leaving:
                raise
            log.warning("%s", error)  # The lost node's disk is in the folder, for the next job.
        finally:
            self._end_steps()

    def _any_broker_runs(self) -> bool:
        """srun would wait for a lost node until Slurm has noticed."""
        self._ending = [
            card
            for card in self._ending or self.folder.cards()
            if self._node_of(card.share) not in self._lost
            and locks.holder(self.folder, card.name) is not None
        ]
        return bool(self._ending)

    def _end_steps(self) -> None:
        for blow in (subprocess.Popen.terminate, subprocess.Popen.kill):
            deadline = time.monotonic() + _PARTING_SECONDS
            for srun in self._sruns:
                with suppress(subprocess.TimeoutExpired):
                    srun.wait(max(0, deadline - time.monotonic()))
                blow(srun)
        for srun in self._sruns:
            srun.wait()

    def _ask_what_is_left(self) -> float:
        self._asked_at = time.monotonic()
        seconds, nodes = self._job.what_is_left()
        self._end = self._asked_at + seconds
        self._removed = set(self._job.nodes) - set(nodes)
        return seconds

    def _listen_for_losses(self) -> None:
        """The coordinator tells each spare of one lost broker, so this is a new spare each time."""
        spare = 1 + secrets.randbits(61)
        while not self._stopping.wait(_LISTEN_SECONDS):
            with suppress(GridlinkError, OSError):
                if vacancy := admin.standby(self.folder, spare, self.run.lost):
                    self._silent.put(self._node_of(vacancy.share))
                    spare += 1

    def _node_of(self, share: str) -> str:
        return self._job.nodes[parse_share(share)[0] if share else 0]

    def _note_down_nodes(self) -> None:
        with suppress(GridlinkError):
            brokers = admin.status(self.folder, via=self._via).brokers
            homes = {f"b{index}": home for index, home in self._homes.items()}
            up = {homes.get(broker.name) for broker in brokers if broker.state != "down"}
            up |= {homes.get(broker.name) for broker in brokers if broker.drained}
            down = (node for node in homes.values() if node not in up and node not in self._lost)
            since, now = self._down_since, time.monotonic()
            self._down_since = {node: since.get(node, now) for node in down}

    def _awaited_nodes(self) -> set[str]:
        """Lost ones that ran no ranks, but whose brokers may have a shard's only copy."""
        brokers = admin.status(self.folder, via=self._via).brokers if self._idle else []
        awaited = {broker.name for broker in brokers if broker.awaited}
        return self._idle & {home for index, home in self._homes.items() if f"b{index}" in awaited}

    def _long_down(self, patience: float, wait: bool) -> str:
        """A node with ranks that has been down for so long. With `wait`, it looks and waits."""
        if wait:
            self._note_down_nodes()
            time.sleep(patience if self._down_since else 0)
        if min(self._down_since.values(), default=inf) > time.monotonic() - patience:
            return ""
        self._note_down_nodes()
        late = (n for n, since in self._down_since.items() if since <= time.monotonic() - patience)
        if not (node := next(filter(self._steps.running_on, late), "")):
            self._down_since = {}
        return node

    def _is_back(self, node: str) -> bool:
        names = {f"b{index}" for index, home in self._homes.items() if home == node}
        with suppress(Timeout):
            if any(
                b.name in names and b.state != "down" for b in admin.status(self.folder).brokers
            ):
                self._lost.remove(node)
                self._unreplaced.pop(node, None)
                self._idle.discard(node)
                return True
        return False

    def _replace_lost_nodes(self) -> None:
        found = self._removed | {self._silent.get() for _ in range(self._silent.qsize())}
        for node in sorted(self._idle - found) if found - self._lost else ():
            self._is_back(node)
        new, self._lost = sorted(found - self._lost), self._lost | found
        for node in new:
            struck = self._steps.running_on(node)
            if node == self._job.nodes[0]:  # Under salloc this process outlives the coordinator.
                self._unreplaced[node] = -inf
            elif not struck:
                log.warning("%s is lost. It ran no ranks.", node)
                self._idle.add(node)
            elif spare := self._steps.spare_for(node, struck, self._lost):
                log.warning("%s is lost. %s takes its place.", node, spare)
                self._move(node, spare, struck)
            else:
                log.warning("%s does not answer, and no spare can take its place.", node)
                self._unreplaced[node] = time.monotonic() + self.run.lost

    def _move(self, node: str, spare: str, struck: list[str]) -> None:
        """A shard follows its broker's name, so the ranks find theirs beside them again."""
        brokers = [index for index, home in self._homes.items() if home == node]
        self._homes |= dict.fromkeys(brokers, spare)
        place = self._job.nodes.index(spare)
        orders = msgspec.structs.replace(self._orders, heir_to=brokers, node=place)
        self._start_brokers([spare], len(brokers), orders)
        for name in struck:
            self._end_lives(name)
        self._steps.move(node, spare, struck)
        self._struck.update(struck)

    def _end_lives(self, component: str) -> None:
        """No old rank may help to complete a checkpoint while the new ones join."""
        with suppress(GridlinkError):
            if seed := self._via:
                seen = admin.restarts(self.folder, seed).get(component, 0)
                admin.restart(self.folder, seed, component, seen, self.run.lost)
        with suppress(GridlinkError):
            self._job.signal_steps(component, "KILL")

    def _prepare_folder(self) -> list[str]:
        """Brokers are named by number, not by node, so the next job finds their data anywhere."""
        folder, nodes = self.folder, self._job.nodes
        is_requeued = "SLURM_RESTART_COUNT" in os.environ
        deadline = time.monotonic() + self.run.lost if is_requeued else -inf
        while running := locks.running(folder):  # A dead node's locks may outlast it.
            if time.monotonic() > deadline:
                raise ConfigError(
                    f"Broker {running[0]} still runs in {folder.path}. Stop it first."
                )
            time.sleep(1)
        if len(nodes) == 1:
            refuse_memory_only(self.run)
            alone = os.environ.get("SLURMD_NODENAME") == nodes[0]
            outer = address = LOOPBACK if alone else self._job.first_address()
        else:
            network = networks.choose(networks.survey(self._job), self._network)
            log.info("The nodes talk over %s.", network.interface)
            outer, address = self._job.first_address(), network.address
        try:  # After the refusals: it cannot be undone.
            carry_over(self.run, folder, self._redecompose)
        except ConfigError as error:
            if not (is_requeued and self._redecompose):
                raise
            carry_over(self.run, folder, new_cells=False)  # Its first start has changed the cells.
            log.warning("This requeued job goes on without --redecompose. %s", error)
        had = local.brokers_before(folder)
        self._orders = slurm_node.Orders(nodes=len(nodes))
        # Heartbeats share the fields' network, so that a node which loses it counts as lost.
        seed, outer = f"{address}:{self._port}", f"{outer}:{self._port}"
        begin_job(
            folder, RunManifest(run=resumed(self.run, folder), seeds=[seed], outer_seed=outer)
        )
        folder.resumed_file.unlink(missing_ok=True)  # Even a start that is broken off is this job.
        return local.broker_names(max(len(nodes), had, 3))

    def _start_brokers(self, nodes: Sequence[str], count: int, orders: slurm_node.Orders) -> None:
        words = str(self.folder.path), msgspec.json.encode(orders).decode()
        with open(open_log(self._log), "ab") as output:
            srun = subprocess.Popen(
                self._job.service(nodes, count, slurm_node.__name__, *words, as_one=False),
                stdin=subprocess.DEVNULL,
                stdout=output,
                stderr=output,
                start_new_session=True,
            )
        self._sruns.append(srun)

    def _check(self) -> None:
        if self._sruns[0].poll() is not None or _FAILED_TASK.search(self._words()):
            raise self._step_failed()

    def _words(self) -> str:
        return tail(self._log, self._log_start, lines=40)

    def _step_failed(self) -> RunFailed:
        return RunFailed(f"The brokers' job step failed. From {self._log}:\n{self._words()}")
