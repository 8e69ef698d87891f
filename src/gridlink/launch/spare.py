"""`--share spare`: a launcher with no tasks, until the coordinator gives it a share."""

import logging
import secrets
import socket
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from typing import Any

from msgspec.structs import replace

from gridlink.client import admin
from gridlink.cluster.stopping import REPEATABLE
from gridlink.config.spec import RunSpec
from gridlink.config.times.periods import Interval
from gridlink.errors import ConfigError, GridlinkError, PeerLost, PeerStalled, RunStopped, Timeout
from gridlink.launch.broker_config import BrokerConfig
from gridlink.launch.local import START_TIMEOUT
from gridlink.launch.per_machine import (
    UNFINISHED,
    UNTOLD,
    PerMachineLauncher,
    ShareLauncher,
    listens,
    require_coordinator,
)
from gridlink.launch.supervision.asking import ask
from gridlink.launch.supervision.end_watch import EndWatch
from gridlink.launch.supervision.loop import Loop
from gridlink.util.machine_lost import MachineLost
from gridlink.wire.folder import RunFolder, local_address
from gridlink.wire.job import SPARE, JobTerms, Orders, Process, Report, TaskRecord, Vacancy
from gridlink.wire.sockets import is_listening

log = logging.getLogger(__name__)

REST = 0.2
"""Seconds between a spare's reports."""
_LAST_WORD = 10.0
"""Seconds to wait for the seeds to say how the run has ended."""
_HEADLESS = " Before the last left, they had no coordinator, which needs two of the three voters."


class NoTasks:
    """What the loop runs on a spare."""

    def __init__(self, number: int, is_unused: bool) -> None:
        terms = JobTerms(0, share=SPARE, is_unused=is_unused)
        self._report = Report(job=number, terms=terms, homes=[], machines=[], processes=[])

    def start(self, tasks: list[TaskRecord]) -> None: ...

    def signal(self, processes: list[Process], orders: Orders) -> None: ...

    def obey(self, orders: Orders) -> None: ...

    def report(self) -> Report:
        return self._report


def stand_by(
    run: RunSpec, folder: RunFolder, config: BrokerConfig, unused: bool, length: Interval
) -> ShareLauncher | int:
    """Wait until a share needs this machine, or the run finishes. Raises at any other end.

    If no share needed it, it gives the cut at which the job has ended, or 0 at the run's end.
    """
    _require_use(run, folder, config)
    (end := EndWatch(folder)).start()
    vacancy, cut, is_unanswered = None, None, False

    def insist(question: Callable[[], Any]) -> Any:
        if loop.orders is None:
            return ask(question, START_TIMEOUT, lambda: None)
        return ask(
            question, 0, partial(require_coordinator, loop.seconds_headless, folder, run.lost, end)
        )

    runner = NoTasks(1 + secrets.randbits(62), unused)
    loop = Loop(runner, folder, run.lost, time.monotonic, insist, rest=lambda: REST)
    with suppress(RunStopped):
        loop.turn()
        if not (vacancy := loop.orders and loop.orders.vacancy):
            cut = admin.begin_job(folder, length, False, run.lost) if length else 0
        log.info("Standing by.")
        while not vacancy and end.wait(REST) is None:
            try:
                loop.turn()
                vacancy, is_unanswered = loop.orders and loop.orders.vacancy, False
            except (Timeout, PeerLost, PeerStalled) as error:
                if not any(map(listens, folder.manifest().seeds)):
                    break
                log.warning("%s", error)
                is_unanswered = True
    if vacancy:
        return _take_over(run, folder, config, vacancy, end)
    if (finished := end.wait(_LAST_WORD)) is None:
        raise MachineLost(f"This spare was not needed, but {UNTOLD}{_HEADLESS * is_unanswered}")
    if not finished:
        raise (MachineLost if end.lost else RunStopped)(UNFINISHED)
    if end.unsaved:
        raise MachineLost(str(end.unsaved)) if REPEATABLE in str(end.unsaved) else end.unsaved
    if length and cut is None:
        raise RunStopped("This spare came too late to hear whether a next job is wanted.")
    return cut or 0


def _require_use(run: RunSpec, folder: RunFolder, config: BrokerConfig) -> None:
    if config.seed is not None or not folder.manifest().seeds:
        raise ConfigError("A spare needs --seeds, and cannot be one of them.")
    launched = {name: spec for name, spec in run.components.items() if spec.command}
    fixed = [name for name, spec in launched.items() if not spec.can_restart]
    if fixed and len(fixed) == len(launched):
        raise ConfigError(f"A spare could not restart {fixed[0]}: it has no checkpoint_every.")
    for name in fixed:
        log.warning("No machine of %s can be replaced: it has no checkpoint_every.", name)


def _take_over(
    run: RunSpec, folder: RunFolder, config: BrokerConfig, vacancy: Vacancy, end: EndWatch
) -> ShareLauncher:
    config = replace(config, name=vacancy.broker or config.name, share=vacancy.share)
    if not vacancy.replaces_broker:
        log.warning("Taking over the ranks of share %s, without a broker.", vacancy.share)
        _withdraw_ended_brokers(folder, config.machine)
        return RanksOnlyLauncher(run, folder, replace(config, command=vacancy.command), end)
    fate = "has not come" if vacancy.is_unstarted else "is lost"
    owner = vacancy.broker or "its machine"
    log.warning("Taking over share %s from %s, which %s.", vacancy.share, owner, fate)
    return PerMachineLauncher(run, folder, config, heir=not vacancy.is_unstarted)


def _withdraw_ended_brokers(folder: RunFolder, machine: str) -> None:
    """A spare that was called before, and stood down, still has the card of the broker it began."""
    for card in folder.cards_on(socket.gethostname()):
        if card.machine == machine and not is_listening(local_address(card.life)):
            folder.withdraw(card)


class RanksOnlyLauncher(ShareLauncher):
    """It runs a share's ranks, whose shard stays where it is. So no step is kept on this machine,
    and the next job needs no other commands than this one had."""

    has_broker = False

    def __init__(self, run: RunSpec, folder: RunFolder, config: BrokerConfig, end: EndWatch):
        super().__init__(run, folder, config, True, end)

    def start(self) -> None:
        pass

    def watch(self) -> None:
        if self.end.finished is False:
            raise RunStopped(UNFINISHED)

    def report_rest(self, is_done: bool) -> float:
        """No broker here tells it of another machine's restart."""
        return min(self.rest / 2, super().report_rest(is_done))

    def is_over(self) -> bool:
        return self.has_finished()

    def has_finished(self) -> bool:
        return bool(self.end.finished)

    def await_stop(self) -> None:
        self.end.wait(_LAST_WORD)

    def stop(self, failed: bool) -> None:
        if (failed or self._lost_machine) and self.end.finished is None and not self._is_headless:
            try:
                self._stop_failed_run()
            except GridlinkError as error:
                log.warning("The run has not stopped in good order: %s", error)
        self.has_lost_machine = self.end.lost
        if self.end.unsaved:
            raise self.end.unsaved
