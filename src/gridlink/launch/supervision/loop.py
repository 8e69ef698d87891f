"""The loop that makes a launcher's processes match the coordinator's record. It decides nothing."""

import logging
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from itertools import count
from math import inf
from typing import Any, Protocol

from gridlink.client import admin
from gridlink.errors import ConfigError, PeerLost, PeerStalled, RunStopped, Timeout
from gridlink.wire import messages as m
from gridlink.wire.folder import BrokerInfo, RunFolder
from gridlink.wire.job import Orders, Process, Report, TaskRecord

log = logging.getLogger(__name__)

_LONGEST_REST = 1.0
"""Seconds between two reports that say the same."""
_GLANCE = 1.0
"""Seconds for the answer to a report that has no news."""
_LOOK = 5.0
"""Seconds between two looks for a coordinator, while reports get no answer."""
_FOR_A_SHARD = 4.0
"""Seconds for a shard's answer in a rewind's first attempt. It doubles with each further one."""


class Runner(Protocol):
    """What the loop needs of a launcher."""

    def start(self, tasks: list[TaskRecord]) -> None:
        """Start a process for each. All later reports have it, with its start number."""

    def signal(self, processes: list[Process], orders: Orders) -> None:
        """End these, if they still run. Each leaves the reports once it is gone."""

    def obey(self, orders: Orders) -> None:
        """Do what new orders ask besides starting and ending tasks. It comes before both."""

    def report(self) -> Report: ...


class Loop:
    def __init__(
        self,
        runner: Runner,
        folder: RunFolder,
        patience: float,
        now: Callable[[], float],
        insist: Callable[[Callable[[], Any]], Any],
        via: Callable[[], BrokerInfo | None] = lambda: None,
        rest: Callable[[], float] = lambda: _LONGEST_REST,
    ) -> None:
        """`insist` repeats a question until a coordinator answers it, or raises.

        `rest` gives the time between two reports while all is well.
        """
        self._rest = rest
        self._runner, self._folder, self._patience = runner, folder, patience
        self._now, self._insist, self._via = now, insist, via
        self._numbers, self._for_a_shard = count(1), _FOR_A_SHARD
        self._last: Report | None = None
        self._changed_at, self._asked_at = now(), -inf
        self.orders: Orders | None = None
        self._unanswered_since: float | None = None
        """When the coordinator was last looked for, if a report has had no answer since."""
        self._headless = 0.0

    def turn(self) -> None:
        """Report if that is due, and obey the answer."""
        report = self._runner.report()
        if not self._is_due(report):
            return
        orders = self._ask(report)
        self._asked_at = self._now()
        if orders is None or (self.orders and orders.version < self.orders.version):
            return
        self.orders = orders
        for level, line in orders.said:
            log.log(level, "%s", line)
        self._runner.obey(orders)
        if not orders.outcome:
            self._obey(orders, report)

    def seconds_headless(self, has_coordinator: Callable[[], bool]) -> float:
        """For how long no coordinator has been able to commit, as when two voters are gone.

        It counts looks and not time, since the whole job may have been suspended.
        """
        since = self._unanswered_since
        if since is not None and (now := self._now()) >= since + _LOOK:
            self._unanswered_since = now
            self._headless = 0.0 if has_coordinator() else self._headless + _LOOK
        return 0.0 if self._unanswered_since is None else self._headless

    def _obey(self, orders: Orders, report: Report) -> None:
        wanted = {(each.key, each.start): each for each in orders.tasks if each.state == "started"}
        kept = {(each.task, each.start): each for each in report.processes}
        if unwanted := [each for key, each in kept.items() if key not in wanted]:
            self._runner.signal(unwanted, orders)
        if orders.rewind_from is not None:
            self._insist(partial(self._rewind, orders.rewind_from))
        if new := [each for key, each in wanted.items() if key not in kept]:
            self._runner.start(new)

    def _rewind(self, history: int) -> None:
        """If a machine is lost meanwhile, only another report can have it replaced."""
        try:
            admin.rewind(self._folder, None, history, patience=self._for_a_shard, by_itself=True)
            self._for_a_shard = _FOR_A_SHARD
        except (Timeout, PeerLost, PeerStalled):
            self._for_a_shard *= 2

    def _is_due(self, report: Report) -> bool:
        """News goes at once. While the policy waits, the rests grow, since each costs a survey."""
        now = self._now()
        if report != self._last:
            self._last, self._changed_at = report, now
            return True
        rest = inf if self._is_settled else min((now - self._changed_at) / 4, _LONGEST_REST)
        return now >= self._asked_at + min(rest, self._rest())

    @property
    def _is_settled(self) -> bool:
        return self.orders is not None and self.orders.is_settled

    def _ask(self, report: Report) -> Orders | None:
        """While all is well, a coordinator that does not answer is no reason to end the job."""
        known = (self.orders.version, self.orders.said_count) if self.orders else (0, 0)

        def question(timeout: float = self._patience) -> Orders:
            request = m.Supervise(1, report, next(self._numbers), *known)
            if self._unanswered_since is None:
                self._unanswered_since, self._headless = self._now(), 0.0
            orders = admin.supervise(self._folder, request, timeout, self._via())
            self._unanswered_since = None
            return orders

        if not self._is_settled or any(each.exit for each in report.processes):
            orders: Orders = self._insist(question)
            return orders
        with suppress(Timeout, PeerLost, PeerStalled, ConfigError, RunStopped):
            return question(_GLANCE)
        return None
