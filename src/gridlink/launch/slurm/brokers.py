"""The job steps that keep the brokers running, each by a task of `node.py`."""

import math
import re
import subprocess
import time
from collections.abc import Collection, Sequence
from contextlib import suppress
from itertools import pairwise

import msgspec

from gridlink.launch.crash_report import RunFailed, unreached
from gridlink.launch.slurm import node as slurm_node
from gridlink.launch.slurm.job import Job, has_failed_by_itself
from gridlink.util.logs import open_log, tail
from gridlink.util.machine_lost import MachineLost
from gridlink.util.slurmctld import NO_STEP
from gridlink.wire.folder import BrokerInfo, RunFolder
from gridlink.wire.job import BrokerMove, Orders

_MOST_STEPS = 128
"""Beside the first node's. Each is an srun there, which listens on three ports."""
_PARTING_SECONDS = 2.0
_RETRY_SECONDS = 2.0
_RESPITE = 20.0
"""Seconds in which a new step's broker serves."""
_FAILED_TASK = re.compile(r"srun: error: (\S+): tasks? (\d+)[\d,-]*: ")
"""srun tells of a task's end only in words. This gives the node, and the first that it names."""


class _Srun:
    """It is repeated for as long as the controller gives it no step."""

    def __init__(self, folder: RunFolder, command: list[str], broker: str) -> None:
        self._folder, self._command, self._broker = folder, command, broker
        self._log, self._last_card = folder.log_file("srun.brokers"), folder.card(broker)
        self._is_over = False
        self._start()

    def has_ended(self) -> bool:
        if self._is_over or self.process.poll() is None:
            return self._is_over
        has_served = self._folder.card(self._broker) != self._last_card
        self._is_over = has_served or not NO_STEP.search(tail(self._log, self._offset, lines=1000))
        if not self._is_over and time.monotonic() > self._began + _RETRY_SECONDS:
            self._start()
        return self._is_over

    def _start(self) -> None:
        with open(open_log(self._log), "ab") as output:
            self._offset, self._began = output.tell(), time.monotonic()
            self.process = subprocess.Popen(
                self._command,
                stdin=subprocess.DEVNULL,
                stdout=output,
                stderr=output,
                start_new_session=True,
            )


class BrokerSteps:
    def __init__(self, job: Job, folder: RunFolder) -> None:
        self._job, self._folder = job, folder
        self._log, self._log_start = folder.log_file("srun.brokers"), 0
        self._sruns: list[_Srun] = []
        self._orders = slurm_node.Orders(nodes=len(job.nodes))
        self._shared: list[set[str]] = []
        """The nodes of each step that has several."""
        self._moved: set[BrokerMove] = set()
        self._respite: dict[str, float] = {}
        """Until when a node that may only have lost its step is not given up."""

    def start_all(self, names: list[str], domains: list[str]) -> None:
        """Even with --no-kill, srun ends its whole step when one of its nodes has rebooted.

        So nodes share a step only in a large job, and only with neighbours, which seldom hold the
        two copies of one shard.
        """
        nodes = self._job.nodes
        self._orders = slurm_node.Orders(nodes=len(nodes), domains=domains)
        self._log_start = self._log.stat().st_size if self._log.exists() else 0
        self._sruns.clear()
        self._shared.clear()
        size = max(1, math.ceil((len(nodes) - 1) / _MOST_STEPS))
        for start, end in pairwise([0, *range(1, len(nodes), size), len(nodes)]):
            own = [name for at, name in enumerate(names) if start <= at % len(nodes) < end]
            self.start(nodes[start:end], own)
            if end - start > 1:
                self._shared.append(set(nodes[start:end]))

    def start(self, nodes: Sequence[str], names: list[str], **role: bool) -> None:
        place = self._job.nodes.index(nodes[0])
        orders = msgspec.structs.replace(self._orders, brokers=names, node=place, **role)
        words = str(self._folder.path), msgspec.json.encode(orders).decode()
        step = self._job.service(nodes, len(names), slurm_node.__name__, *words, as_one=False)
        self._sruns.append(_Srun(self._folder, step, names[0]))

    def move(self, moves: list[BrokerMove]) -> None:
        """Start each heir once."""
        new = [move for move in moves if move not in self._moved]
        self._moved.update(new)
        for node in dict.fromkeys(move.machine for move in new):
            self.start([node], [move.broker for move in new if move.machine == node], is_heir=True)

    def mend_aborted(self, orders: Orders, removed: Collection[str], lost: float) -> None:
        """Start the brokers of an aborted step again in place, each node's in a step of its own.

        srun aborts a step when one of its nodes reboots, so the others may well be sound.
        """
        moved, by_node = {move.life for move in self._moved}, dict[str, list[BrokerInfo]]()
        for card in orders.absent:
            by_node.setdefault(self.node_of(card), []).append(card)
        for step in [step for step in self._shared if step <= {*orders.missing}]:
            self._shared.remove(step)
            for node in sorted(step.difference(removed)):
                if names := [card.name for card in by_node.get(node, ()) if card.life not in moved]:
                    self._respite[node] = time.monotonic() + min(_RESPITE, lost / 2)
                    self.start([node], names, is_retry=True)

    def is_restarting(self, node: str) -> bool:
        return time.monotonic() < self._respite.get(node, 0)

    def node_of(self, card: BrokerInfo) -> str:
        return self._job.nodes[int(card.share.partition("/")[0] or 0)]

    def require_all(self) -> None:
        """Raise if any broker's task has ended. It is for the job's start."""
        has_ended = [srun.has_ended() for srun in self._sruns]
        if dead := unreached(words := self._words()):
            raise MachineLost(f"The job has lost a node, {min(dead)}, as its brokers started.")
        if has_ended[0] or has_failed_by_itself(words):
            raise self.failure()
        if any(has_ended) or _FAILED_TASK.search(words):
            raise MachineLost(f"The job may have lost a node. {self.failure()}\n")

    def has_lost_the_seed(self) -> bool:
        """Whether the task of the first node's broker has ended."""
        has_ended = [srun.has_ended() for srun in self._sruns]
        return has_ended[0] or (self._job.nodes[0], "0") in _FAILED_TASK.findall(self._words())

    def failure(self) -> RunFailed:
        return RunFailed(f"The brokers' job step failed. From {self._log}:\n{self._words()}")

    def end(self) -> None:
        processes = [srun.process for srun in self._sruns]
        for blow in (subprocess.Popen.terminate, subprocess.Popen.kill):
            deadline = time.monotonic() + _PARTING_SECONDS
            for process in processes:
                with suppress(subprocess.TimeoutExpired):
                    process.wait(max(0, deadline - time.monotonic()))
                blow(process)
        for process in processes:
            process.wait()

    def _words(self) -> str:
        return tail(self._log, self._log_start, lines=40)
